package io.homeward.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeclaredMountsTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"fstab", "systemd/system/a.mount"})
  void refusesADeclaredMountPointUntilItIsMounted(String fileName) throws IOException {
    String format = fileName.equals("fstab") ? "LABEL=a\t%s/ xfs nofail" : "[Mount]\nWhere=%s\n";
    declareMounts(fileName, format.formatted(root.resolve("a")));

    assertThatThrownBy(() -> checkMounted("a"))
        .hasMessageContainingAll("Nothing is mounted", fileName);
    writeMountTable("a");
    assertThatCode(() -> checkMounted("a")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk 1/new", "link/new"})
  void refusesADirectoryBelowADeclaredMountPoint(String name) throws IOException {
    Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("disk 1")));
    declareMounts("fstab", "# \u00e9\n/dev/a %s/disk\\0401 xfs\r\n".formatted(root));

    assertThatThrownBy(() -> checkMounted(name)).hasMessageContaining("Nothing is mounted");
    assertThat(root.resolve("disk 1")).isEmptyDirectory();
  }

  @Test
  void refusesAMountPointThatIsDeclaredThroughALink() throws IOException {
    Files.createDirectory(root.resolve("disk"));
    Files.createSymbolicLink(root.resolve("link"), Path.of("disk"));
    Files.createSymbolicLink(root.resolve("cycle"), Path.of("cycle"));
    declareMounts("fstab", "/dev/b %1$s/cycle xfs\n/dev/a %1$s/link xfs".formatted(root));

    assertThatThrownBy(() -> checkMounted("disk/new")).hasMessageContaining("Nothing is mounted");
  }

  @Test
  void recognizesAMountWithAnEmptySource() throws IOException {
    declareMounts("fstab", "/dev/a %s/a xfs".formatted(root));
    Files.writeString(
        root.resolve("mounts"), "/dev/root / ext4 rw 0 0\n %s/a tmpfs rw 0 0\n".formatted(root));

    assertThatCode(() -> checkMounted("a")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b2", "c", "d/mounted/new", "link/new"})
  void acceptsADirectoryThatNoMissingMountHolds(String name) throws IOException {
    Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("disk")));
    declareMounts(
        "fstab",
        """
        /dev/root / ext4
        /dev/swap none swap
        #/dev/a %1$s/a xfs
         # %1$s/a
        /dev/b %1$s/b xfs
        /dev/c %1$s/c/child xfs
        /dev/d %1$s/d xfs
        /dev/e %1$s/link xfs
        incomplete
        %1$s/a
        """
            .formatted(root));
    writeMountTable("d/mounted", "disk");

    assertThatCode(() -> checkMounted(name)).doesNotThrowAnyException();
  }

  private void checkMounted(String name) throws IOException {
    new DeclaredMounts(root.resolve("etc"), root.resolve("mounts"))
        .checkMounted(root.resolve(name));
  }

  /** Writes a file of the host's configuration in ISO 8859-1, and mounts only the root. */
  private void declareMounts(String fileName, String content) throws IOException {
    Path file = root.resolve("etc").resolve(fileName);
    MoreFiles.createParentDirectories(file);
    Files.writeString(file, content, ISO_8859_1);
    writeMountTable();
  }

  private void writeMountTable(String... names) throws IOException {
    Files.write(
        root.resolve("mounts"),
        Stream.concat(Stream.of("/"), Stream.of(names))
            .map(name -> "/dev/disk %s xfs rw 0 0".formatted(root.resolve(name)))
            .toList());
  }
}
