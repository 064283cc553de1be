package io.homeward.bench.workload;

import io.homeward.bench.history.Operation.Entry;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/**
 * One answer to ListObjectVersions. {@code latestEntries} are those of {@code entries} with
 * IsLatest.
 */
record VersionPage(
    List<Entry> entries,
    List<Entry> latestEntries,
    boolean isTruncated,
    String nextKeyMarker,
    String nextVersionMarker) {

  /** Returns empty if {@code document} is malformed. */
  static Optional<VersionPage> parseDocument(String document) {
    Element root;
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      root =
          factory
              .newDocumentBuilder()
              .parse(new InputSource(new StringReader(document)))
              .getDocumentElement();
    } catch (IOException | ParserConfigurationException | SAXException e) {
      return Optional.empty();
    }
    List<Entry> entries = new ArrayList<>();
    List<Entry> latestEntries = new ArrayList<>();
    for (Node node = root.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element element
          && List.of("Version", "DeleteMarker").contains(element.getTagName())) {
        entries.add(
            new Entry(
                getText(element, "Key"),
                getText(element, "ETag").replace("\"", ""),
                getText(element, "VersionId")));
        if (getText(element, "IsLatest").equals("true")) {
          latestEntries.add(entries.getLast());
        }
      }
    }
    return Optional.of(
        new VersionPage(
            entries,
            latestEntries,
            getText(root, "IsTruncated").equals("true"),
            getText(root, "NextKeyMarker"),
            getText(root, "NextVersionIdMarker")));
  }

  /**
   * Returns whether exactly the first version of each key has IsLatest. The first entry may have
   * either value if it continues {@code keyMarker}, whose newer versions can be deleted by now.
   */
  boolean hasValidLatestFlags(String keyMarker) {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      boolean isFirstOfKey = index == 0 || !entries.get(index - 1).key().equals(entry.key());
      if (latestEntries.contains(entry) != isFirstOfKey
          && !(index == 0 && entry.key().equals(keyMarker))) {
        return false;
      }
    }
    return true;
  }

  private static String getText(Element parent, String name) {
    Node child = parent.getElementsByTagName(name).item(0);
    return child == null ? "" : child.getTextContent();
  }
}
