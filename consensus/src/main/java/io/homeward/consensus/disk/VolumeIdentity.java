package io.homeward.consensus.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Names a block device by what Linux reports of it. The name stays when a disk moves, and differs
 * for a volume that was created from a snapshot.
 *
 * @param devicesDirectory has a link to each device under {@code MAJOR:MINOR}
 */
record VolumeIdentity(Path devicesDirectory) {
  static final VolumeIdentity HOST = new VolumeIdentity(Path.of("/sys/dev/block"));

  /** In the order of preference. */
  private static final List<String> ATTRIBUTES =
      List.of("wwid", "device/wwid", "serial", "dm/uuid", "loop/backing_file");

  /** Returns an empty string if the device of {@code path} has no identity, or it is unreadable. */
  String readId(Path path) {
    try {
      SortedSet<String> ids = new TreeSet<>();
      addIds(findDevice(path), ids);
      return String.join(",", ids);
    } catch (IOException _) {
      return "";
    }
  }

  Path findDevice(Path path) throws IOException {
    // The encoding is that of glibc's makedev.
    long number = (Long) Files.getAttribute(path, "unix:dev");
    long major = (number >>> 8 & 0xFFF) | (number >>> 32 & 0xFFFF_F000L);
    long minor = (number & 0xFF) | (number >>> 12 & 0xFFFF_FF00L);
    return devicesDirectory.resolve(major + ":" + minor);
  }

  /** A snapshot of the disks beneath a logical volume or an array repeats its own identity. */
  private static void addIds(Path link, SortedSet<String> ids) throws IOException {
    Path device = link.toRealPath();
    if (Files.exists(device.resolve("partition"))) {
      device = Directories.getParent(device);
    }
    for (String attribute : ATTRIBUTES) {
      if (Files.exists(device.resolve(attribute))) {
        ids.add(Files.readString(device.resolve(attribute)).strip());
        break;
      }
    }
    for (Path member : Directories.listChildren(device.resolve("slaves"))) {
      addIds(member, ids);
    }
  }
}
