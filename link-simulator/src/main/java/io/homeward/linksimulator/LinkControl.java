package io.homeward.linksimulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.common.PrivateFiles;
import io.homeward.linksimulator.LinkTable.Direction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Changes the links of a {@link LinkSimulator} through its file. A change holds in a running
 * simulator when the method returns, and in a stopped one from its next start.
 */
public final class LinkControl {
  /** Makes the simulator read its file again, and answer with the bytes sent per direction. */
  static final String RELOAD_COMMAND = "reload";

  static final ObjectMapper JSON = new ObjectMapper();
  private static final int RESPONSE_TIMEOUT_MILLIS = 30_000;

  private final Path file;

  public LinkControl(Path file) {
    this.file = file;
  }

  /** Writes a file without links, for a simulator on {@code port}. */
  public void create(int port) {
    write(new LinkTable(LinkTable.FORMAT_VERSION, port, List.of()));
  }

  public LinkTable read() {
    try {
      LinkTable table = JSON.readValue(file.toFile(), LinkTable.class);
      if (table.formatVersion() != LinkTable.FORMAT_VERSION) {
        throw new IOException("unsupported formatVersion=" + table.formatVersion());
      }
      return table;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Adds or changes the link between two regions. Each direction has the whole bandwidth. */
  public void setLink(String regionA, String regionB, Duration roundTrip, long bitsPerSecond) {
    if (bitsPerSecond <= 0 || regionA.equals(regionB)) {
      throw new IllegalArgumentException(
          "A link needs two regions and a positive bandwidth: regions=%s,%s bitsPerSecond=%d"
              .formatted(regionA, regionB, bitsPerSecond));
    }
    List<Direction> directions = new ArrayList<>(read().directions());
    for (List<String> ends : List.of(List.of(regionA, regionB), List.of(regionB, regionA))) {
      String from = ends.getFirst();
      String to = ends.getLast();
      Optional<Direction> previous = findDirection(from, to);
      directions.removeIf(direction -> direction.connects(from, to));
      directions.add(
          new Direction(
              from,
              to,
              roundTrip.toNanos() / 2,
              bitsPerSecond,
              previous.map(Direction::partitioned).orElse(false),
              previous.map(Direction::down).orElse(false),
              previous.map(Direction::conditions).orElse(null)));
    }
    apply(directions);
  }

  /** Sets the conditions of both directions between two regions. */
  public void setConditions(String regionA, String regionB, LinkConditions conditions) {
    update(
        each ->
            each.connects(regionA, regionB) || each.connects(regionB, regionA)
                ? each.withConditions(conditions)
                : each);
  }

  /** Sets the conditions of every link. */
  public void setAllConditions(LinkConditions conditions) {
    update(each -> each.withConditions(conditions));
  }

  public Optional<Direction> findDirection(String from, String to) {
    return read().directions().stream().filter(each -> each.connects(from, to)).findFirst();
  }

  /** Lets nothing pass from region {@code from} to region {@code to}, on any path. */
  public void partition(String from, String to) {
    updateDirection(from, to, direction -> direction.withPartitioned(true));
  }

  /** Cuts or restores one direction of a link. Unlike a partition, a cut leaves the detours. */
  public void setDown(String from, String to, boolean isDown) {
    updateDirection(from, to, direction -> direction.withDown(isDown));
  }

  private void updateDirection(String from, String to, UnaryOperator<Direction> change) {
    if (findDirection(from, to).isEmpty()) {
      throw new IllegalArgumentException("No link leads from '%s' to '%s'".formatted(from, to));
    }
    update(each -> each.connects(from, to) ? change.apply(each) : each);
  }

  /** Ends all partitions. */
  public void heal() {
    update(each -> each.withPartitioned(false));
  }

  /** Returns the bytes that have crossed one direction since the simulator started. */
  public long getTransferredBytes(String from, String to) {
    return reload()
        .orElseThrow(() -> new IllegalStateException("The link simulator is not running"))
        .path(Direction.formatName(from, to))
        .asLong();
  }

  public boolean isRunning() {
    return reload().isPresent();
  }

  private void update(UnaryOperator<Direction> change) {
    apply(read().directions().stream().map(change).toList());
  }

  private void apply(List<Direction> directions) {
    write(new LinkTable(LinkTable.FORMAT_VERSION, read().port(), directions));
    reload();
  }

  private void write(LinkTable table) {
    try {
      PrivateFiles.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(table));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  private Optional<JsonNode> reload() {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), read().port())) {
      socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
      socket.getOutputStream().write((RELOAD_COMMAND + "\n").getBytes(UTF_8));
      return Optional.of(JSON.readTree(socket.getInputStream()));
    } catch (ConnectException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException("The link simulator did not answer: " + e.getMessage(), e);
    }
  }
}
