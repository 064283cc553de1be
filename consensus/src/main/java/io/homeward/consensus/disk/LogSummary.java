package io.homeward.consensus.disk;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.List;

/**
 * The end of a replica's durable history, whether that is in its log or in its snapshot.
 *
 * @param oldVoters the previous voters while a configuration change is in progress, or else empty
 */
public record LogSummary(LogId lastId, List<PeerId> voters, List<PeerId> oldVoters) {}
