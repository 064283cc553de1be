package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DivergedCopiesTest {
  @TempDir private Path directory;

  @Test
  void deletesEveryCopyOfOneGroup() throws IOException {
    Path consensusDirectory = Files.createDirectory(directory.resolve("consensus"));
    try (var disk = new NodeDisk(consensusDirectory, ConsensusSettings.DEFAULTS)) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      group.copyDivergedHistory();
      group.copyDivergedHistory();
      Path otherCopy = disk.openGroup(10, _ -> {}).copyDivergedHistory();

      disk.deleteDivergedCopies(1);

      assertThat(disk.countDivergedCopies()).isOne();
      assertThat(otherCopy).isNotEmptyDirectory();
    }
  }
}
