package io.homeward.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.ExitCode;

class ArgumentChecksTest {
  @ParameterizedTest
  @CsvSource({
    "erase|--bucket|clips|--yes|--prefix|users/jos\uFFFD\uFFFD/, is not valid",
    "locate|clips|jos\uFFFD, is not valid",
    "erase|--bucket|clips|--yes|--prefix|, --prefix is empty",
    "key|create|--bucket|clips|--prefix|a/|--prefix|, --prefix is empty",
    "undelete|clips|--as-of|1 minute ago|--prefix=, --prefix is empty",
    "bucket|standby|recover|clips|--prefix|, --prefix is empty"
  })
  void refusesAnArgumentThatWouldSelectOtherKeys(String arguments, String expectedMessage) {
    var errors = new StringWriter();

    int exitCode =
        HomewardCommand.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(arguments.split("\\|", -1));

    assertThat(errors.toString()).contains(expectedMessage);
    assertThat(exitCode).isEqualTo(ExitCode.USAGE);
  }
}
