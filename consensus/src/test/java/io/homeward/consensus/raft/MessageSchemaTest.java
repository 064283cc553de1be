package io.homeward.consensus.raft;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Grant;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.storage.Fragment;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MessageSchemaTest {
  @Test
  void acceptsKnownFieldsOfEveryKind() {
    var grant = Grant.newBuilder().addActions(Action.ACTION_READ).addActions(Action.ACTION_LIST);
    var map =
        ClusterMap.newBuilder()
            .addRecentChangeIds(7)
            .addNodes(
                Node.newBuilder()
                    .setName("usw-1")
                    .setState(NodeState.NODE_STATE_REMOVED)
                    .setRestartBootId(3))
            .addAccessKeys(AccessKey.newBuilder().addGrants(grant).setIsAdmin(true));
    var inner = Struct.newBuilder().putFields("b", Value.newBuilder().setNumberValue(1).build());
    var recursive =
        Struct.newBuilder().putFields("a", Value.newBuilder().setStructValue(inner).build());

    assertThatCode(() -> checkKnown(map)).doesNotThrowAnyException();
    assertThatCode(() -> checkKnown(recursive)).doesNotThrowAnyException();
  }

  @Test
  void rejectsAnUnknownCommandMutationOrCatalogCommand() {
    UnknownFieldSet field = createField(999);

    assertRejected(
        Command.newBuilder().setUnknownFields(field), "number=999 of homeward.index.Command");
    assertRejected(
        Command.newBuilder().setWrite(Write.newBuilder().setUnknownFields(field)),
        "number=999 of homeward.index.Write");
    assertRejected(
        Command.newBuilder().setCatalog(CatalogCommand.newBuilder().setUnknownFields(field)),
        "number=999 of homeward.extents.CatalogCommand");
  }

  @Test
  void rejectsAnUnknownFieldInALaterElementOfANestedList() {
    var put =
        PutObject.newBuilder()
            .addFragments(Fragment.newBuilder().setExtentId(1))
            .addFragments(Fragment.newBuilder().setUnknownFields(createField(999)));

    assertRejected(
        Command.newBuilder().setWrite(Write.newBuilder().setPutObject(put)),
        "number=999 of homeward.storage.Fragment");
  }

  @Test
  void rejectsAKnownFieldNumberWithAnotherWireType() {
    assertRejected(
        Node.newBuilder().setUnknownFields(createField(Node.NAME_FIELD_NUMBER)),
        "number=2 of homeward.cluster.Node");
  }

  @Test
  void rejectsUnknownEnumValues() {
    assertRejected(
        ClusterMap.newBuilder().addNodes(Node.newBuilder().setStateValue(99)),
        "value=99 of homeward.cluster.Node.state");
    assertRejected(
        Node.newBuilder().addRoles(Role.ROLE_GATEWAY).addRolesValue(99),
        "value=99 of homeward.cluster.Node.roles");
  }

  static UnknownFieldSet createField(int number) {
    return UnknownFieldSet.newBuilder()
        .addField(number, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
        .build();
  }

  private static void assertRejected(Message.Builder message, String expectedText) {
    assertThatThrownBy(() -> checkKnown(message))
        .isInstanceOf(MessageSchema.UnknownContentException.class)
        .hasMessageContaining(expectedText);
  }

  private static void checkKnown(Message.Builder builder) throws IOException {
    Message message = builder.build();
    MessageSchema.checkKnown(message, message.toByteString());
  }
}
