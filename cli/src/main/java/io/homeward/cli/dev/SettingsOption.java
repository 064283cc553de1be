package io.homeward.cli.dev;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --set} option. */
final class SettingsOption {
  @Option(
      names = "--set",
      paramLabel = "[SCOPE:]PATH=VALUE",
      hideParamSyntax = true,
      description =
          "Overrides a node setting, such as log.level=debug. SCOPE is a node, a region or "
              + "`nearby`, as in usw-1:simulation.clock_offset=-3min.")
  private Map<String, String> values = new LinkedHashMap<>();

  Map<String, String> getValues() {
    return values;
  }
}
