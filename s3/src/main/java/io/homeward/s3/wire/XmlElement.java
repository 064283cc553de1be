package io.homeward.s3.wire;

import com.google.common.base.Ascii;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * An element of a request document. Namespaces are ignored.
 *
 * @param attributeNames without those that XML itself or XML Schema defines
 */
public record XmlElement(
    String name, String text, List<XmlElement> children, List<String> attributeNames) {
  private static final Set<String> RESERVED_PREFIXES = Set.of("xml", "xmlns", "xsi");

  /** Parses a document without a DTD whose root is {@code rootName}. */
  public static XmlElement parse(String document, String rootName) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // The JDK binds namespaces in quadratic time, and exempts them from its limit on attributes.
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    factory.setProperty("jdk.xml.elementAttributeLimit", S3Limits.MAX_XML_ATTRIBUTES_PER_ELEMENT);
    // The limits count references such as "&quot;". Without a DTD nothing can expand.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    if (document.contains("<!DOCTYPE")) {
      throw S3Error.MALFORMED_XML.createException("The XML must not have a DOCTYPE");
    }
    try {
      XmlElement root =
          new Parser(factory.createXMLStreamReader(new StringReader(document))).readDocument();
      if (!root.name.equals(rootName)) {
        throw S3Error.MALFORMED_XML.createException(
            "The root element is %s; expected %s", root.name, rootName);
      }
      return root;
    } catch (XMLStreamException e) {
      throw S3Error.MALFORMED_XML.createException("The XML is malformed: %s", e.getMessage());
    }
  }

  public List<XmlElement> getChildren(String childName) {
    return children.stream().filter(child -> child.name.equals(childName)).toList();
  }

  /** Returns the text of the only such child, or an empty string if there is none. */
  public String getChildText(String childName) {
    String childText = null;
    for (XmlElement child : children) {
      if (child.name.equals(childName)) {
        if (childText != null || !child.children.isEmpty()) {
          throw S3Error.MALFORMED_XML.createException(
              "The element %s must occur once in %s, and hold only text", childName, name);
        }
        childText = child.text;
      }
    }
    return childText == null ? "" : childText;
  }

  /** Returns the only such child, if there is one. */
  public Optional<XmlElement> findChild(String childName) {
    List<XmlElement> matches = getChildren(childName);
    if (matches.size() > 1) {
      throw S3Error.MALFORMED_XML.createException(
          "The element %s must occur once in %s", childName, name);
    }
    return matches.stream().findFirst();
  }

  public XmlElement getChild(String childName) {
    return findChild(childName)
        .orElseThrow(
            () ->
                S3Error.MALFORMED_XML.createException("The element %s lacks %s", name, childName));
  }

  public Optional<Boolean> findChildBoolean(String childName) {
    return findChild(childName)
        .map(_ -> getChildText(childName).strip())
        .map(
            value ->
                switch (Ascii.toLowerCase(value)) {
                  case "true" -> true;
                  case "false" -> false;
                  default ->
                      throw S3Error.MALFORMED_XML.createException(
                          "%s=%s must be true or false", childName, value);
                });
  }

  /**
   * Refuses other children, text between them, and attributes here or in a child. Ignoring any of
   * those could widen what the request deletes or grants.
   */
  public void checkContent(Set<String> supportedNames) {
    checkChildNames(supportedNames);
    if (!text.isBlank()) {
      throw S3Error.MALFORMED_XML.createException("The element %s holds elements, not text", name);
    }
    checkNoAttributes();
    children.forEach(XmlElement::checkNoAttributes);
  }

  private void checkNoAttributes() {
    if (!attributeNames.isEmpty()) {
      throw S3Error.MALFORMED_XML.createException(
          "The attribute %s is not supported in %s", attributeNames.getFirst(), name);
    }
  }

  /** Refuses children that would otherwise be ignored. */
  public void checkChildNames(Set<String> supportedNames) {
    for (XmlElement child : children) {
      if (!supportedNames.contains(child.name)) {
        throw S3Error.MALFORMED_XML.createException(
            "The element %s is not supported in %s", child.name, name);
      }
    }
  }

  private static final class Parser {
    private final XMLStreamReader reader;
    private int elementCount;

    Parser(XMLStreamReader reader) {
      this.reader = reader;
    }

    XmlElement readDocument() throws XMLStreamException {
      while (!reader.isStartElement()) {
        readEvent();
      }
      XmlElement root = readElement(1);
      while (reader.hasNext()) {
        readEvent();
      }
      return root;
    }

    /** No S3 document has a processing instruction, and each distinct one is slow to parse. */
    private int readEvent() throws XMLStreamException {
      int event = reader.next();
      if (event == XMLStreamConstants.PROCESSING_INSTRUCTION) {
        throw S3Error.MALFORMED_XML.createException("The XML must have no processing instruction");
      }
      return event;
    }

    private XmlElement readElement(int depth) throws XMLStreamException {
      if (depth > S3Limits.MAX_XML_DEPTH || ++elementCount > S3Limits.MAX_XML_ELEMENT_COUNT) {
        throw S3Error.MALFORMED_XML.createException(
            "The XML exceeds %d levels or %d elements",
            S3Limits.MAX_XML_DEPTH, S3Limits.MAX_XML_ELEMENT_COUNT);
      }
      String qualifiedName = reader.getLocalName();
      String name = qualifiedName.substring(qualifiedName.indexOf(':') + 1);
      List<String> attributeNames = readAttributeNames();
      var text = new StringBuilder();
      List<XmlElement> children = new ArrayList<>();
      while (readEvent() != XMLStreamConstants.END_ELEMENT) {
        if (reader.isStartElement()) {
          children.add(readElement(depth + 1));
        } else if (reader.isCharacters()) {
          text.append(reader.getText());
        }
      }
      return new XmlElement(name, text.toString(), children, attributeNames);
    }

    private List<String> readAttributeNames() {
      return IntStream.range(0, reader.getAttributeCount())
          .mapToObj(reader::getAttributeName)
          .filter(
              name ->
                  !RESERVED_PREFIXES.contains(name.getPrefix())
                      && !name.getLocalPart().equals(XMLConstants.XMLNS_ATTRIBUTE))
          .map(QName::getLocalPart)
          .toList();
    }
  }
}
