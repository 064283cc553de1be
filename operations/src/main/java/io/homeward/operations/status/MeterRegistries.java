package io.homeward.operations.status;

import com.google.common.io.Resources;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Creates registries whose meters take their help text from {@code metric-help.properties}. */
public final class MeterRegistries {
  private static final Properties HELP_TEXTS = loadHelpTexts();

  private MeterRegistries() {}

  public static PrometheusMeterRegistry createRegistry() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry
        .config()
        .meterFilter(
            new MeterFilter() {
              @Override
              public Meter.Id map(Meter.Id id) {
                String help =
                    id.getDescription() == null ? HELP_TEXTS.getProperty(id.getName()) : null;
                return help == null
                    ? id
                    : new Meter.Id(
                        id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), help, id.getType());
              }
            });
    return registry;
  }

  private static Properties loadHelpTexts() {
    var texts = new Properties();
    try (InputStream input =
        Resources.getResource(MeterRegistries.class, "metric-help.properties").openStream()) {
      texts.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return texts;
  }
}
