package io.homeward.simulation;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The messages of release 0.4.0. The resource is the output of {@code protoc --include_imports -o
 * FILE *.proto} in that release's {@code protocol/src/main/protobuf}.
 */
final class PreviousSchema {
  private static final Map<String, Descriptor> TYPES_BY_NAME = readTypes("release-0.4.0.binpb");

  private PreviousSchema() {}

  /** Returns the name of a type, field or enum value in {@code message} that the release lacks. */
  static Optional<String> findUnknownContent(
      Message message, Predicate<FieldDescriptor> isChecked) {
    Descriptor type = message.getDescriptorForType();
    if (type.getFullName().startsWith("google.protobuf.")) {
      return Optional.empty();
    }
    Descriptor previousType = TYPES_BY_NAME.get(type.getFullName());
    return previousType == null
        ? Optional.of(type.getFullName())
        : findInMessage(message, previousType, isChecked);
  }

  private static Optional<String> findInMessage(
      Message message, Descriptor previousType, Predicate<FieldDescriptor> isChecked) {
    for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
      FieldDescriptor field = entry.getKey();
      FieldDescriptor previous = previousType.findFieldByNumber(field.getNumber());
      if (previous == null) {
        if (isChecked.test(field)) {
          return Optional.of(field.getFullName());
        }
        continue;
      }
      for (Object value :
          entry.getValue() instanceof List<?> list ? list : List.of(entry.getValue())) {
        Optional<String> name =
            switch (value) {
              case Message nested -> findInMessage(nested, previous.getMessageType(), isChecked);
              case EnumValueDescriptor constant
                  when previous.getEnumType().findValueByNumber(constant.getNumber()) == null ->
                  Optional.of(constant.getFullName());
              default -> Optional.empty();
            };
        if (name.isPresent()) {
          return name;
        }
      }
    }
    return Optional.empty();
  }

  private static Map<String, Descriptor> readTypes(String resourceName) {
    Map<String, FileDescriptor> filesByName = new HashMap<>();
    Map<String, Descriptor> typesByName = new HashMap<>();
    try (InputStream input = PreviousSchema.class.getResourceAsStream(resourceName)) {
      // protoc lists each file after its imports.
      for (FileDescriptorProto proto : FileDescriptorSet.parseFrom(input).getFileList()) {
        FileDescriptor file =
            FileDescriptor.buildFrom(
                proto,
                proto.getDependencyList().stream()
                    .map(filesByName::get)
                    .toArray(FileDescriptor[]::new));
        filesByName.put(file.getName(), file);
        file.getMessageTypes().forEach(type -> typesByName.put(type.getFullName(), type));
      }
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalStateException("Cannot read resource=" + resourceName, e);
    }
    return typesByName;
  }
}
