package io.homeward.s3.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import io.homeward.s3.wire.S3Error;
import java.util.List;
import java.util.Set;

/**
 * Reads the fields of IAM's policy language, and refuses what is unsupported with {@code error}.
 */
record PolicyFields(S3Error error) {
  static final Set<String> DOCUMENT_NAMES = Set.of("Version", "Id", "Statement");
  static final String ARN_PREFIX = "arn:aws:s3:::";

  /** Returns the members of a field that holds one value or a non-empty array. */
  List<JsonNode> getValues(JsonNode parent, String name) {
    JsonNode field = parent.path(name);
    if (field.isMissingNode() || (field.isArray() && field.isEmpty())) {
      throw error.createException("The policy lacks %s", name);
    }
    return field.isArray() ? ImmutableList.copyOf(field) : List.of(field);
  }

  List<String> getTexts(JsonNode parent, String name) {
    List<JsonNode> values = getValues(parent, name);
    if (!values.stream().allMatch(JsonNode::isTextual)) {
      throw error.createException("%s must be a string or an array of strings", name);
    }
    return values.stream().map(JsonNode::asText).toList();
  }

  void checkValues(JsonNode parent, String name, String supportedValue) {
    for (JsonNode value : getValues(parent, name)) {
      if (!value.asText().equals(supportedValue)) {
        throw error.createException(
            "%s=%s is not supported; only \"%s\" is", name, value, supportedValue);
      }
    }
  }

  void checkNames(JsonNode object, Set<String> supportedNames) {
    for (var field : object.properties()) {
      if (!supportedNames.contains(field.getKey())) {
        throw error.createException("The policy field %s is not supported", field.getKey());
      }
    }
  }
}
