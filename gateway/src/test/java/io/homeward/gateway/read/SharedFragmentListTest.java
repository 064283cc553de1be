package io.homeward.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.FragmentListBudget;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SharedFragmentListTest {
  private static final int FRAGMENT_COUNT = 1000;
  private static final LookupResult PAGE =
      LookupResult.newBuilder()
          .addAllFragments(
              Collections.nCopies(FRAGMENT_COUNT, Fragment.newBuilder().setLength(1).build()))
          .build();

  private final SharedFragmentList.Registry registry =
      new SharedFragmentList.Registry(new FragmentListBudget(1 << 20));

  @Test
  void removesAListWhenItsLastReadEnds() {
    SharedFragmentList list = openList("key");
    openList("key").close();
    assertThat(openList("key")).isSameAs(list);

    list.close();
    list.close();

    assertThat(openList("key")).isNotSameAs(list);
  }

  @Test
  void sharesNoListBetweenAccessKeys() {
    assertThat(openList("first")).isNotSameAs(openList("second"));
  }

  private SharedFragmentList openList(String accessKeyId) {
    return registry.openList(
        accessKeyId, new Span(0, FRAGMENT_COUNT), PAGE, /* isShareable= */ true);
  }
}
