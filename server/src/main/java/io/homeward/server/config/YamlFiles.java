package io.homeward.server.config;

import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Representer;
import org.yaml.snakeyaml.resolver.Resolver;

/** Reads and writes YAML whose scalars all stay text, so that a region named "no" is not false. */
public final class YamlFiles {
  private YamlFiles() {}

  /** Reads {@code file} into a record, by the rules of {@link RecordBinder}. */
  public static <R extends Record> R read(Path file, Class<R> type) throws IOException {
    Section document = readSection(file);
    try {
      return new RecordBinder(file.toAbsolutePath().resolveSibling("")).bind(document, type);
    } catch (ConfigurationException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }

  public static Section readSection(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      if (createYaml().load(input) instanceof Map<?, ?> mapping) {
        return Section.from(mapping);
      }
      throw new ConfigurationException(file + " must hold settings of the form `name: value`");
    } catch (YAMLException e) {
      throw new ConfigurationException(file + " is not valid YAML: " + e.getMessage(), e);
    }
  }

  public static void write(Path file, String comment, Section section) throws IOException {
    PrivateFiles.write(file, "# " + comment + "\n" + createYaml().dump(section.entries()));
  }

  private static Yaml createYaml() {
    var loading = new LoaderOptions();
    loading.setAllowDuplicateKeys(false);
    var dumping = new DumperOptions();
    dumping.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    dumping.setDereferenceAliases(true);
    var textResolver =
        new Resolver() {
          @Override
          protected void addImplicitResolvers() {
            addImplicitResolver(Tag.MERGE, MERGE, "<");
          }
        };
    return new Yaml(
        new SafeConstructor(loading), new Representer(dumping), dumping, loading, textResolver);
  }
}
