package io.homeward.consensus.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the directories with shards' rows or entries that belong to no running replica. */
record IndexCopies(LogLocation location, Optional<LogOwner> owner) {
  /** Group 0 is the cluster map, which has no objects. */
  private static final Pattern COPY_NAME =
      Pattern.compile(
          "group-[1-9][0-9]*(\\.quarantine|\\.erased|-.+)|log\\.(saved|copy|damaged-.+)|"
              + ReplicaImporter.STAGING_NAME);

  List<Path> listCopies(Duration minAge) throws IOException {
    Path directory = location.consensusDirectory();
    List<Path> copies = new ArrayList<>(Directories.listChildren(directory));
    copies.addAll(Directories.listChildren(directory.resolve(DivergedCopies.DIRECTORY_NAME)));
    Optional<Path> logParent = location.findExternalDirectory();
    if (logParent.isPresent()) {
      copies.addAll(Directories.listChildren(logParent.get()));
    }
    copies.removeIf(path -> !COPY_NAME.matcher(path.getFileName().toString()).matches());
    if (owner.isPresent()) {
      copies.addAll(location.listOrphanedLogs(owner.get()));
    }
    if (minAge.isPositive()) {
      long maxMillis = System.currentTimeMillis() - minAge.toMillis();
      copies.removeIf(path -> path.toFile().lastModified() > maxMillis);
    }
    return copies.stream().sorted().toList();
  }
}
