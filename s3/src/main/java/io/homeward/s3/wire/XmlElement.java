package io.homeward.s3.wire;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of a request document. Attributes and namespaces are ignored. */
public record XmlElement(String name, String text, List<XmlElement> children) {
  /** Parses a document without a DTD whose root is {@code rootName}. */
  public static XmlElement parse(String document, String rootName) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // The limits count references such as "&quot;". Without a DTD nothing can expand.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    if (document.contains("<!DOCTYPE")) {
      throw S3Error.MALFORMED_XML.createException("The XML must not have a DOCTYPE");
    }
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(new StringReader(document));
      reader.nextTag();
      XmlElement root = new Parser(reader).readElement(1);
      while (reader.hasNext()) {
        reader.next();
      }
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

  /** Returns the text of the first such child, or an empty string. */
  public String getChildText(String childName) {
    for (XmlElement child : children) {
      if (child.name.equals(childName)) {
        return child.text;
      }
    }
    return "";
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

    XmlElement readElement(int depth) throws XMLStreamException {
      if (depth > S3Limits.MAX_XML_DEPTH || ++elementCount > S3Limits.MAX_XML_ELEMENT_COUNT) {
        throw S3Error.MALFORMED_XML.createException(
            "The XML exceeds %d levels or %d elements",
            S3Limits.MAX_XML_DEPTH, S3Limits.MAX_XML_ELEMENT_COUNT);
      }
      String name = reader.getLocalName();
      var text = new StringBuilder();
      List<XmlElement> children = new ArrayList<>();
      while (reader.next() != XMLStreamConstants.END_ELEMENT) {
        if (reader.isStartElement()) {
          children.add(readElement(depth + 1));
        } else if (reader.isCharacters()) {
          text.append(reader.getText());
        }
      }
      return new XmlElement(name, text.toString(), children);
    }
  }
}
