package io.homeward.consensus.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The fields and enum values that this build knows for one message type, at any depth. Protobuf
 * parses anything else without an error, so a replica would apply a newer release's command
 * differently from that release. The check scans the encoded bytes, without reflection.
 */
final class MessageSchema {
  private static final Map<Descriptor, MessageSchema> SCHEMAS = new ConcurrentHashMap<>();

  /** The message has content that only a newer release can interpret. */
  static final class UnknownContentException extends IOException {
    UnknownContentException(String content) {
      super("This release does not know " + content + "; the message is from a newer release");
    }
  }

  private record Field(
      FieldDescriptor descriptor, int wireType, boolean isEnum, @Nullable MessageSchema schema) {}

  private final String name;
  private final @Nullable Field[] fieldsByNumber;

  private MessageSchema(Descriptor type, Map<Descriptor, MessageSchema> visitedTypes) {
    name = type.getFullName();
    visitedTypes.put(type, this);
    int maxNumber = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    fieldsByNumber = new Field[maxNumber + 1];
    for (FieldDescriptor field : type.getFields()) {
      MessageSchema schema = null;
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        schema = visitedTypes.get(field.getMessageType());
        schema = schema != null ? schema : new MessageSchema(field.getMessageType(), visitedTypes);
      }
      boolean isEnum = field.getType() == FieldDescriptor.Type.ENUM;
      fieldsByNumber[field.getNumber()] =
          new Field(field, field.getLiteType().getWireType(), isEnum, schema);
    }
  }

  /** Throws unless this build knows all of {@code encoded}, which is {@code message}'s encoding. */
  static void checkKnown(MessageLite message, ByteString encoded) throws IOException {
    SCHEMAS
        .computeIfAbsent(
            ((Message) message).getDescriptorForType(),
            type -> new MessageSchema(type, new HashMap<>()))
        .checkFields(encoded.newCodedInput());
  }

  private void checkFields(CodedInputStream input) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      int wireType = WireFormat.getTagWireType(tag);
      Field field = number < fieldsByNumber.length ? fieldsByNumber[number] : null;
      boolean isDelimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (field == null
          || (wireType != field.wireType() && !(isDelimited && field.descriptor().isPackable()))) {
        throw new UnknownContentException("field number=%d of %s".formatted(number, name));
      }
      if (field.schema() == null && !field.isEnum()) {
        input.skipField(tag);
      } else if (isDelimited) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        checkDelimitedValue(field, input);
        input.popLimit(outerLimit);
      } else {
        checkEnumValue(field, input.readEnum());
      }
    }
  }

  private static void checkDelimitedValue(Field field, CodedInputStream input) throws IOException {
    if (field.schema() != null) {
      field.schema().checkFields(input);
      return;
    }
    while (!input.isAtEnd()) {
      checkEnumValue(field, input.readEnum());
    }
  }

  private static void checkEnumValue(Field field, int value) throws UnknownContentException {
    if (field.descriptor().getEnumType().findValueByNumber(value) == null) {
      throw new UnknownContentException(
          "value=%d of %s".formatted(value, field.descriptor().getFullName()));
    }
  }
}
