package io.homeward.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.operations.MasterKeyState;
import java.util.List;
import org.junit.jupiter.api.Test;

class MasterKeyCheckTest {
  private static final MasterKeyState BOTH_KEYS =
      MasterKeyState.newBuilder().addLoadedIds("new").addLoadedIds("old").build();

  @Test
  void retainsTheKeysThatAllGatewaysHave() {
    assertThat(MasterKeyCheck.streamRetainedIds(List.of(BOTH_KEYS, BOTH_KEYS)))
        .containsExactly("new", "old");
  }

  @Test
  void retainsNoKeyThatIsOnlyInMemory() {
    MasterKeyState edited = BOTH_KEYS.toBuilder().addLostIds("old").build();

    assertThat(MasterKeyCheck.streamRetainedIds(List.of(BOTH_KEYS, edited))).containsExactly("new");
  }

  @Test
  void retainsNoKeyThatOneGatewayLacks() {
    MasterKeyState restarted = MasterKeyState.newBuilder().addLoadedIds("new").build();

    assertThat(MasterKeyCheck.streamRetainedIds(List.of(BOTH_KEYS, restarted)))
        .containsExactly("new");
  }
}
