package io.homeward.s3.wire;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Writes a response document. Control characters become character references, as in S3: library
 * writers drop or replace them, which would name a different key.
 */
public final class XmlWriter {
  private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
  private static final int SECONDS_PER_DAY = 86_400;

  /** What XML 1.0 cannot hold, even as a character reference. */
  public static final CharMatcher FORBIDDEN_CHARACTER =
      CharMatcher.inRange('\0', '\u001F')
          .and(CharMatcher.noneOf("\t\n\r"))
          .or(CharMatcher.anyOf("\uFFFE\uFFFF"));

  private final StringBuilder output = new StringBuilder(512).append(DECLARATION);
  private final Deque<String> openElements = new ArrayDeque<>();
  private long lastEpochDay = -1;
  private String lastDate = "";

  /** Starts a document in the S3 namespace. */
  public XmlWriter(String rootName) {
    this(rootName, NAMESPACE);
  }

  private XmlWriter(String rootName, String attributes) {
    open(rootName, attributes);
  }

  /** Starts a document in the STS namespace. */
  public static XmlWriter startSts(String rootName) {
    return new XmlWriter(rootName, " xmlns=\"https://sts.amazonaws.com/doc/2011-06-15/\"");
  }

  /** Starts an error document, which has no namespace. */
  public static XmlWriter startError() {
    return new XmlWriter("Error", "");
  }

  @CanIgnoreReturnValue
  public XmlWriter open(String name) {
    return open(name, "");
  }

  /** {@code attributes} is empty, or markup that starts with a space. */
  @CanIgnoreReturnValue
  public XmlWriter open(String name, String attributes) {
    output.append('<').append(name).append(attributes).append('>');
    openElements.push(name);
    return this;
  }

  @CanIgnoreReturnValue
  public XmlWriter close() {
    output.append("</").append(openElements.pop()).append('>');
    return this;
  }

  /** Adds an element that holds the string form of {@code value}. */
  @CanIgnoreReturnValue
  public XmlWriter add(String name, Object value) {
    return open(name).addText(value.toString()).close();
  }

  @CanIgnoreReturnValue
  public XmlWriter addIfNotEmpty(String name, String value) {
    return value.isEmpty() ? this : add(name, value);
  }

  /** Repeats a value of the request, unless XML 1.0 cannot hold it and parsers would fail. */
  @CanIgnoreReturnValue
  public XmlWriter addEcho(String name, String value) {
    return FORBIDDEN_CHARACTER.matchesAnyOf(value) ? this : add(name, value);
  }

  /** Adds a time in whole seconds, so that it equals the same time in an HTTP header. */
  @CanIgnoreReturnValue
  public XmlWriter addTime(String name, long epochMillis) {
    return open(name).addTimeText(epochMillis).close();
  }

  /** A {@code DateTimeFormatter} would take a quarter of a listing's time here. */
  @CanIgnoreReturnValue
  public XmlWriter addTimeText(long epochMillis) {
    long epochDay = epochMillis / 1000 / SECONDS_PER_DAY;
    if (epochDay != lastEpochDay) {
      lastEpochDay = epochDay;
      lastDate = LocalDate.ofEpochDay(epochDay).toString();
    }
    int second = (int) (epochMillis / 1000 % SECONDS_PER_DAY);
    output.append(lastDate);
    addTwoDigits('T', second / 3600);
    addTwoDigits(':', second / 60 % 60);
    addTwoDigits(':', second % 60);
    output.append(".000Z");
    return this;
  }

  private void addTwoDigits(char separator, int value) {
    output.append(separator).append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
  }

  /** Adds {@code markup} unescaped, so it must hold nothing that a user has chosen. */
  @CanIgnoreReturnValue
  public XmlWriter addMarkup(String markup) {
    output.append(markup);
    return this;
  }

  @CanIgnoreReturnValue
  public XmlWriter addNumber(long number) {
    output.append(number);
    return this;
  }

  /** Avoids the copies of a growing document. */
  @CanIgnoreReturnValue
  public XmlWriter reserveLength(int length) {
    output.ensureCapacity(length);
    return this;
  }

  /** Adds the cluster's single account as an element such as {@code Owner}. */
  @CanIgnoreReturnValue
  public XmlWriter addAccount(String name) {
    return open(name).addAccountElements().close();
  }

  @CanIgnoreReturnValue
  public XmlWriter addAccountElements() {
    return add("ID", Account.ID).add("DisplayName", Account.ID);
  }

  @CanIgnoreReturnValue
  public XmlWriter addText(String text) {
    int plainIndex = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '&' || character == '<' || character == '>') {
        output.append(text, plainIndex, index).append(escape(character));
        plainIndex = index + 1;
      }
    }
    // Only a whole string is appended in bulk.
    output.append(text.substring(plainIndex));
    return this;
  }

  /** Closes all open elements and returns the document. */
  public String finish() {
    while (!openElements.isEmpty()) {
      close();
    }
    return output.toString();
  }

  private static String escape(char character) {
    return switch (character) {
      case '&' -> "&amp;";
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      default -> "&#x" + Integer.toHexString(character) + ';';
    };
  }
}
