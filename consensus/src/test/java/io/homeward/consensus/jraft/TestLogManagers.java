package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.core.NodeMetrics;
import com.alipay.sofa.jraft.option.LogManagerOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.google.common.reflect.Reflection;

/** Starts JRaft's log manager without a node. */
final class TestLogManagers {
  static final int QUEUE_CAPACITY = 4;

  private TestLogManagers() {}

  static LogManager startManager(String groupName, LogStorage storage) {
    var options = new LogManagerOptions();
    options.setGroupId(groupName);
    options.setLogStorage(storage);
    options.setRaftOptions(new RaftOptions());
    options.setDisruptorBufferSize(QUEUE_CAPACITY);
    options.setConfigurationManager(new ConfigurationManager());
    options.setNodeMetrics(new NodeMetrics(false));
    options.setFsmCaller(Reflection.newProxy(FSMCaller.class, (_, _, _) -> true));
    var manager = new LogManagerImpl();
    assertThat(manager.init(options)).isTrue();
    return manager;
  }
}
