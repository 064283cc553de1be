package io.homeward.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** A blocking HTTP connection whose timing and bytes the test controls. */
final class RawConnection implements AutoCloseable {
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private final Socket socket;
  private final InputStream input;

  RawConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  void write(String text) throws IOException {
    write(text.getBytes(ISO_8859_1));
  }

  void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  RawResponse readResponse() throws IOException {
    return readResponse(false);
  }

  /** The body is shorter than its Content-Length if the server closes the connection. */
  RawResponse readResponse(boolean skipsBody) throws IOException {
    int status = Integer.parseInt(readLine().substring(9, 12));
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      int colonIndex = line.indexOf(':');
      headers.put(
          line.substring(0, colonIndex).toLowerCase(Locale.ROOT),
          line.substring(colonIndex + 1).trim());
    }
    int length = skipsBody ? 0 : Integer.parseInt(headers.getOrDefault("content-length", "0"));
    return new RawResponse(status, headers, input.readNBytes(length));
  }

  /** Waits for the next byte, and returns whether the server has closed the connection instead. */
  boolean readEndOfStream() throws IOException {
    return input.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("The connection ended after " + line);
      }
      line.append((char) next);
    }
    return line.toString().trim();
  }
}
