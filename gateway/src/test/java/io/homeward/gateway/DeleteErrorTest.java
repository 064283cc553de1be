package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.Deletion;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.object.WriteCondition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeleteErrorTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @ParameterizedTest
  @CsvSource({
    "INDEX_STATUS_NO_SUCH_KEY, does not exist",
    "INDEX_STATUS_PRECONDITION_FAILED, ETag does not match",
    "INDEX_STATUS_OVERLOADED, is overloaded",
    "INDEX_STATUS_UNAVAILABLE, did not confirm"
  })
  void namesTheCauseOfAFailedDeletion(IndexStatus status, String expectedText) {
    fixture.index.nextStatuses.add(status);
    var deletion = new Deletion("key", WriteCondition.getDefaultInstance());

    var outcome = fixture.gateway.deleteObjects(fixture.getAccess(), List.of(deletion)).getFirst();

    assertThatThrownBy(() -> fixture.scheduler.await(outcome)).hasMessageContaining(expectedText);
  }
}
