package io.homeward.objectapi;

import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import java.util.List;

/** One version of an object, and a page of the parts that it was uploaded in, if any. */
public record ObjectParts(ObjectInfo info, List<PartInfo> parts, boolean isTruncated) {}
