package io.homeward.cli;

import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses the arguments with which any command would select other keys than its caller meant. */
final class ArgumentChecks {
  /** The JVM puts it in place of bytes that the locale's character set does not define. */
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private ArgumentChecks() {}

  static void checkArguments(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new ParameterException(
            command,
            "The argument '%s' is not valid %s, the character set of the locale"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    OptionSpec prefix = command.getParseResult().matchedOption("--prefix");
    if (prefix != null && prefix.originalStringValues().contains("")) {
      throw new ParameterException(command, "--prefix is empty; omit it to select all keys");
    }
  }
}
