package io.homeward.s3.operation.lifecycle;

import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.s3.wire.TagFormat;
import io.homeward.s3.wire.XmlWriter;
import java.util.List;

/** Writes lifecycle rules with the elements that {@link LifecycleParser} has received. */
final class LifecycleWriter {
  private LifecycleWriter() {}

  static XmlWriter formatRules(List<LifecycleRule> rules) {
    var document = new XmlWriter("LifecycleConfiguration");
    for (LifecycleRule rule : rules) {
      document.open("Rule").add("ID", rule.getId());
      writeFilter(document, rule);
      document.add("Status", rule.getIsEnabled() ? "Enabled" : "Disabled");
      writeExpiration(document, rule);
      if (rule.getNoncurrentDays() > 0) {
        document
            .open("NoncurrentVersionExpiration")
            .add("NoncurrentDays", rule.getNoncurrentDays());
        if (rule.getRetainedVersionCount() > 0) {
          document.add("NewerNoncurrentVersions", rule.getRetainedVersionCount());
        }
        document.close();
      }
      if (rule.getAbortUploadDays() > 0) {
        document
            .open("AbortIncompleteMultipartUpload")
            .add("DaysAfterInitiation", rule.getAbortUploadDays())
            .close();
      }
      document.close();
    }
    return document;
  }

  private static void writeFilter(XmlWriter document, LifecycleRule rule) {
    List<String> parentNames =
        switch (rule.getFilterForm()) {
          case FILTER_FORM_LEGACY -> List.of();
          case FILTER_FORM_SINGLE -> List.of("Filter");
          case FILTER_FORM_AND, UNRECOGNIZED -> List.of("Filter", "And");
        };
    parentNames.forEach(document::open);
    if (rule.hasPrefix()) {
      document.add("Prefix", rule.getPrefix());
    }
    TagFormat.writeElements(document, rule.getTagsList());
    if (rule.hasSizeGreaterThan()) {
      document.add("ObjectSizeGreaterThan", rule.getSizeGreaterThan());
    }
    if (rule.hasSizeLessThan()) {
      document.add("ObjectSizeLessThan", rule.getSizeLessThan());
    }
    parentNames.forEach(_ -> document.close());
  }

  private static void writeExpiration(XmlWriter document, LifecycleRule rule) {
    if (rule.getExpirationDays() == 0
        && !rule.hasExpirationDateMillis()
        && !rule.hasExpiresLoneMarkers()) {
      return;
    }
    document.open("Expiration");
    if (rule.getExpirationDays() > 0) {
      document.add("Days", rule.getExpirationDays());
    }
    if (rule.hasExpirationDateMillis()) {
      document.addTime("Date", rule.getExpirationDateMillis());
    }
    if (rule.hasExpiresLoneMarkers()) {
      document.add("ExpiredObjectDeleteMarker", rule.getExpiresLoneMarkers());
    }
    document.close();
  }
}
