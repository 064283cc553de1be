package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LifecycleDocumentTest {
  private static final String SIZE_HEADER = "x-amz-transition-default-minimum-object-size";
  private static final String EXPIRATION = "<Expiration><Days>1</Days></Expiration>";
  private static final String TAG = "<Tag><Key>a</Key><Value></Value></Tag>";

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void returnsTheRulesToMinioClients() {
    String rule = formatRule("r", "<Filter></Filter>", EXPIRATION);
    startPut(rule).send().assertStatus(200);

    assertThat(server.createRequest("GET", "/clips?lifecycle&withUpdatedAt=true").send().getText())
        .contains(rule);
  }

  @Test
  void acceptsNamespaceDeclarations() {
    String filter = "<Filter xmlns='urn:s3' xmlns:xsi='urn:schema' xsi:type='Filter'/>";

    startPut(formatRule("r", filter, EXPIRATION)).send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "<Prefix></Prefix>, " + EXPIRATION,
    "<Filter></Filter>, <Expiration><Date>2030-01-01T00:00:00.000Z</Date></Expiration>",
    "<Filter><Prefix></Prefix></Filter>, <Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>",
    "<Filter><Prefix> a&amp;é </Prefix></Filter>, <AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
    "<Filter>"
        + TAG
        + "</Filter>, <NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays><NewerNoncurrentVersions>4</NewerNoncurrentVersions></NoncurrentVersionExpiration>",
    "<Filter><And>"
        + TAG
        + "<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>, "
        + EXPIRATION
  })
  void returnsARuleAsItWasSent(String filter, String action) {
    String rule = formatRule("r", filter, action);

    startPut(rule).send().assertStatus(200).assertHeader(SIZE_HEADER, "all_storage_classes_128K");

    assertThat(getRules().assertHeader(SIZE_HEADER, "all_storage_classes_128K").getText())
        .contains(rule);
  }

  @ParameterizedTest
  @CsvSource({
    "'', " + EXPIRATION + ", MalformedXML",
    "<Filter>raw/</Filter>, " + EXPIRATION + ", MalformedXML",
    "<Filter><And/></Filter>, " + EXPIRATION + ", MalformedXML",
    "<Filter><And>raw/</And></Filter>, " + EXPIRATION + ", MalformedXML",
    "<Filter Prefix=\"raw/\"/>, " + EXPIRATION + ", MalformedXML",
    "<Filter><Prefix value=\"raw/\"/></Filter>, " + EXPIRATION + ", MalformedXML",
    "raw/<Filter/>, " + EXPIRATION + ", MalformedXML",
    "<Filter><Suffix>.mp4</Suffix></Filter>, " + EXPIRATION + ", MalformedXML",
    "<Filter><Prefix>a</Prefix>" + TAG + "</Filter>, " + EXPIRATION + ", MalformedXML",
    "<Filter/><Prefix>a</Prefix>, " + EXPIRATION + ", MalformedXML",
    "<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan></Filter>, "
        + EXPIRATION
        + ", InvalidArgument",
    "<Filter/>, '', InvalidRequest",
    "<Filter/>, <Expiration/>, MalformedXML",
    "<Filter/>, <Expiration><Days>0</Days></Expiration>, InvalidArgument",
    "<Filter/>, <Expiration><Days>4294967297</Days></Expiration>, InvalidArgument",
    "<Filter/>, <Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>, InvalidArgument",
    "<Filter/>, <Expiration><Days>1</Days><Date>2030-01-01T00:00:00Z</Date></Expiration>, MalformedXML",
    "<Filter/>, <NoncurrentVersionExpiration/>, MalformedXML",
    "<Filter>"
        + TAG
        + "</Filter>, <Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>, InvalidRequest",
    "<Filter/>, " + EXPIRATION + "<Transition><Days>1</Days></Transition>, NotImplemented"
  })
  void storesNoInvalidRule(String filter, String action, String expectedCode) {
    assertThat(startPut(formatRule("r", filter, action)).send().getElementText("Code"))
        .isEqualTo(expectedCode);

    getRules().assertError(404, "NoSuchLifecycleConfiguration");
  }

  @Test
  void needsDistinctIdsAndInventsMissingOnes() {
    startPut(formatRule("r", "<Filter/>", EXPIRATION).repeat(2))
        .send()
        .assertError(400, "InvalidArgument");
    startPut(formatRule("", "<Filter/>", EXPIRATION).repeat(1001))
        .send()
        .assertError(400, "MalformedXML");
    startPut(formatRule("", "<Filter/>", EXPIRATION).repeat(1000)).send().assertStatus(200);

    assertThat(getRules().getElementText("ID")).isNotEmpty();
  }

  @Test
  void keepsTheMinimumSizeForTerraform() {
    startPut(formatRule("r", "<Filter/>", EXPIRATION))
        .setHeader(SIZE_HEADER, "varies_by_storage_class")
        .send()
        .assertStatus(200);

    getRules().assertHeader(SIZE_HEADER, "varies_by_storage_class");
  }

  private static String formatRule(String id, String filter, String action) {
    return "<Rule><ID>%s</ID>%s<Status>Enabled</Status>%s</Rule>".formatted(id, filter, action);
  }

  private RawRequest startPut(String rules) {
    return server
        .createRequest("PUT", "/clips?lifecycle")
        .setBody("<LifecycleConfiguration>" + rules + "</LifecycleConfiguration>");
  }

  private RawResponse getRules() {
    return server.createRequest("GET", "/clips?lifecycle").send();
  }
}
