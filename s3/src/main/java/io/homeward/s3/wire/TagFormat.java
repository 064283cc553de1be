package io.homeward.s3.wire;

import com.google.common.base.Splitter;
import io.homeward.protocol.object.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Parses, validates and writes tags. Every list that it returns is sorted by key. */
public final class TagFormat {
  private static final Pattern TAG_TEXT = Pattern.compile("[\\p{L}\\p{M}\\p{Z}\\p{N}_.:/=+\\-@]*");

  private TagFormat() {}

  /** Parses x-amz-tagging, which has the form of a query. A key without "=" has an empty value. */
  public static List<Tag> parseHeader(String header) {
    List<Tag> tags = new ArrayList<>();
    for (String pair : Splitter.on('&').omitEmptyStrings().split(header)) {
      List<String> fields = Splitter.on('=').limit(2).splitToList(pair);
      tags.add(
          createTag(
              decodeField(fields.getFirst()),
              decodeField(fields.size() > 1 ? fields.getLast() : "")));
    }
    return sortTags(tags, S3Limits.MAX_OBJECT_TAG_COUNT, S3Error.INVALID_ARGUMENT);
  }

  /** Parses the body of PutObjectTagging or PutBucketTagging, or a form's field. */
  public static List<Tag> parseDocument(String document, int maxCount) {
    XmlElement root = XmlElement.parse(document, "Tagging");
    root.checkContent(Set.of("TagSet"));
    return parseTagSet(root.getChild("TagSet"), maxCount);
  }

  /** Parses an element that holds only Tag elements. */
  public static List<Tag> parseTagSet(XmlElement tagSet, int maxCount) {
    tagSet.checkContent(Set.of("Tag"));
    return parseChildren(tagSet, maxCount);
  }

  /** Parses the Tag elements among the children of {@code parent}. */
  public static List<Tag> parseChildren(XmlElement parent, int maxCount) {
    return sortTags(
        parent.getChildren("Tag").stream().map(TagFormat::parseElement).toList(),
        maxCount,
        S3Error.INVALID_TAG);
  }

  public static XmlWriter formatDocument(List<Tag> tags) {
    XmlWriter document = new XmlWriter("Tagging").open("TagSet");
    writeElements(document, tags);
    return document;
  }

  public static void writeElements(XmlWriter document, List<Tag> tags) {
    for (Tag tag : tags) {
      document.open("Tag").add("Key", tag.getKey()).add("Value", tag.getValue()).close();
    }
  }

  private static Tag parseElement(XmlElement element) {
    element.checkContent(Set.of("Key", "Value"));
    return createTag(element.getChildText("Key"), element.getChildText("Value"));
  }

  private static String decodeField(String field) {
    try {
      return UriEncoding.decode(field);
    } catch (S3Exception _) {
      throw S3Error.INVALID_ARGUMENT.createException("x-amz-tagging must be percent-encoded UTF-8");
    }
  }

  private static Tag createTag(String key, String value) {
    if (key.isEmpty() || key.startsWith("aws:")) {
      throw S3Error.INVALID_TAG.createException("A tag's key must not be empty or start with aws:");
    }
    checkText("key", key, S3Limits.MAX_TAG_KEY_LENGTH);
    checkText("value", value, S3Limits.MAX_TAG_VALUE_LENGTH);
    return Tag.newBuilder().setKey(key).setValue(value).build();
  }

  private static void checkText(String fieldName, String text, int maxLength) {
    if (text.length() > maxLength) {
      throw S3Error.INVALID_TAG.createException(
          "A tag's %s may have %d characters, not %d", fieldName, maxLength, text.length());
    }
    if (!TAG_TEXT.matcher(text).matches()) {
      throw S3Error.INVALID_TAG.createException(
          "The tag %s=%s may have only letters, digits, spaces and + - = . _ : / @",
          fieldName, text);
    }
  }

  private static List<Tag> sortTags(List<Tag> tags, int maxCount, S3Error duplicateError) {
    if (tags.size() > maxCount) {
      throw S3Error.INVALID_TAG.createException(
          "At most %d tags are allowed, not %d", maxCount, tags.size());
    }
    Map<String, Tag> tagsByKey = new TreeMap<>();
    for (Tag tag : tags) {
      if (tagsByKey.put(tag.getKey(), tag) != null) {
        throw duplicateError.createException("The tag key=%s occurs twice", tag.getKey());
      }
    }
    return List.copyOf(tagsByKey.values());
  }
}
