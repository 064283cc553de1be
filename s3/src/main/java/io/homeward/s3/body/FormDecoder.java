package io.homeward.s3.body;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a multipart/form-data upload: small fields, then the field {@code file} as a stream.
 * Anything after the file is ignored, as in S3. Netty's decoder would buffer the file.
 */
public final class FormDecoder {
  private static final Pattern CONTENT_TYPE =
      Pattern.compile("(?i)multipart/form-data\\s*;.*?\\bboundary=\"?([^\";]{1,70})");
  private static final Pattern FIELD_NAME = compileParameter("name");
  private static final Pattern FILE_NAME = compileParameter("filename");
  private static final String FILE_NAME_VARIABLE = "${filename}";
  private static final CharMatcher PATH_SEPARATOR = CharMatcher.anyOf("/\\");
  private static final int FIELD_OVERHEAD_BYTES = 256;
  private static final byte[] HEADER_END = {'\r', '\n', '\r', '\n'};

  private enum State {
    PREAMBLE,
    PART_HEADERS,
    FIELD_VALUE,
    FILE,
    EPILOGUE
  }

  private final byte[] delimiter;
  private final Map<String, String> fields = new LinkedHashMap<>();

  /** Starts with a line break, so that the first boundary looks like the others. */
  private final ByteBuf buffer = Unpooled.buffer().writeByte('\r').writeByte('\n');

  private State state = State.PREAMBLE;
  private String fieldName = "";
  private String fileName = "";
  private long epilogueSize;

  /** Nothing that is being searched for starts before this index of the buffer. */
  private int searchIndex;

  public FormDecoder(String contentType) {
    Matcher matcher = CONTENT_TYPE.matcher(contentType);
    if (!matcher.lookingAt()) {
      throw createFailure("the Content-Type must be multipart/form-data with a boundary");
    }
    delimiter = ("\r\n--" + matcher.group(1).trim()).getBytes(ISO_8859_1);
  }

  /** Copies the next bytes of the body, and decodes the fields among them. */
  public void append(ByteBuf bytes) {
    if (state == State.EPILOGUE) {
      epilogueSize += bytes.readableBytes();
      checkFieldBytes(epilogueSize);
      return;
    }
    buffer.writeBytes(bytes);
    while (!hasFields()) {
      byte[] terminator = state == State.PART_HEADERS ? HEADER_END : delimiter;
      int endIndex = find(terminator);
      checkFieldBytes(endIndex < 0 ? buffer.writerIndex() : endIndex + terminator.length);
      if (endIndex < 0) {
        return;
      }
      byte[] section = ByteBufUtil.getBytes(buffer.readSlice(endIndex - buffer.readerIndex()));
      searchIndex = buffer.skipBytes(terminator.length).readerIndex();
      acceptSection(section);
    }
  }

  /** Returns whether all fields before the file have been decoded. */
  public boolean hasFields() {
    return state == State.FILE || state == State.EPILOGUE;
  }

  /** Returns the fields, with names in lower case and the file name variable expanded. */
  public Map<String, String> getFields() {
    return fields;
  }

  public String getFileName() {
    return fileName;
  }

  /**
   * Estimates the heap that the buffer and the fields take, including the caller's copy of them.
   */
  public long estimateRetainedBytes() {
    long byteCount = buffer.capacity() + 2L * fileName.length();
    for (Map.Entry<String, String> field : fields.entrySet()) {
      byteCount +=
          FIELD_OVERHEAD_BYTES + 2L * (field.getKey().length() + field.getValue().length());
    }
    return byteCount;
  }

  /** Removes and returns the bytes that are known to belong to the file. They may be empty. */
  public ByteBuf takeFileBytes() {
    if (state != State.FILE) {
      return Unpooled.EMPTY_BUFFER;
    }
    int delimiterIndex = find(delimiter);
    int length = (delimiterIndex < 0 ? searchIndex : delimiterIndex) - buffer.readerIndex();
    ByteBuf bytes = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(buffer.readSlice(length)));
    // A slow phone keeps only the few bytes that may start a delimiter.
    buffer.discardReadBytes().capacity(buffer.writerIndex());
    searchIndex = 0;
    if (delimiterIndex >= 0) {
      state = State.EPILOGUE;
    }
    return bytes;
  }

  /** Throws unless the whole file has been taken. */
  public void finish() {
    if (state != State.EPILOGUE) {
      throw createFailure("it has no complete field named file");
    }
  }

  private int find(byte[] needle) {
    int offset =
        ByteBufUtil.indexOf(
            Unpooled.wrappedBuffer(needle),
            buffer.slice(searchIndex, buffer.writerIndex() - searchIndex));
    if (offset >= 0) {
      return searchIndex + offset;
    }
    searchIndex = Math.max(searchIndex, buffer.writerIndex() - needle.length + 1);
    return -1;
  }

  private void acceptSection(byte[] section) {
    if (!Utf8.isWellFormed(section)) {
      throw createFailure("a field is not valid UTF-8");
    }
    String text = new String(section, UTF_8);
    if (state == State.PART_HEADERS) {
      String name = findParameter(FIELD_NAME, text);
      if (name == null) {
        throw createFailure("a field has no name, or the field named file is missing");
      }
      fieldName = Ascii.toLowerCase(name);
      state = fieldName.equals("file") ? State.FILE : State.FIELD_VALUE;
      String partFileName = findParameter(FILE_NAME, text);
      if (state == State.FILE) {
        String path = partFileName == null ? "" : partFileName;
        fileName = path.substring(PATH_SEPARATOR.lastIndexIn(path) + 1);
        expandFileName();
      }
      return;
    }
    if (state == State.FIELD_VALUE && fields.put(fieldName, text) != null) {
      throw createFailure("the field " + fieldName + " is repeated");
    }
    state = State.PART_HEADERS;
  }

  /** The limit on the fields also applies to their expanded values. */
  private void expandFileName() {
    long totalLength = 0;
    for (Map.Entry<String, String> field : fields.entrySet()) {
      List<String> literals = Splitter.on(FILE_NAME_VARIABLE).splitToList(field.getValue());
      totalLength +=
          field.getValue().length()
              + (literals.size() - 1L) * (fileName.length() - FILE_NAME_VARIABLE.length());
      checkFieldBytes(totalLength);
      field.setValue(String.join(fileName, literals));
    }
  }

  /**
   * A backslash escapes a quotation mark unless the line ends there, because browsers send a final
   * backslash unescaped.
   */
  private static Pattern compileParameter(String name) {
    String quotedValue = "\"((?:\\\\\"(?!\\r|\\z)|[^\"])*+)\"";
    return Pattern.compile("(?i);[ \\t]{0,8}" + name + "=(?:" + quotedValue + "|([^\";\\s]++))");
  }

  private static @Nullable String findParameter(Pattern parameter, String headers) {
    Matcher matcher = parameter.matcher(headers);
    return matcher.find()
        ? matcher.group(matcher.group(1) != null ? 1 : 2).replace("\\\"", "\"")
        : null;
  }

  private static void checkFieldBytes(long byteCount) {
    if (byteCount > S3Limits.MAX_FORM_FIELD_BYTES) {
      throw S3Error.MAX_POST_PRE_DATA_LENGTH_EXCEEDED.createException(
          "The form's fields exceed %d bytes", S3Limits.MAX_FORM_FIELD_BYTES);
    }
  }

  private static S3Exception createFailure(String cause) {
    return S3Error.MALFORMED_POST_REQUEST.createException("The form is malformed: %s", cause);
  }
}
