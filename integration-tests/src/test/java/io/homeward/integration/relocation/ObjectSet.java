package io.homeward.integration.relocation;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.TestCluster;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects under one prefix, with the content that every read must return. */
final class ObjectSet {
  private final TestCluster cluster;
  private final String prefix = UUID.randomUUID() + "/";
  private final Random random = new Random(1);
  private final Map<String, byte[]> contentsByName = new TreeMap<>();
  private final Set<String> deletedNames = new TreeSet<>();

  ObjectSet(TestCluster cluster) {
    this.cluster = cluster;
  }

  String getKey(String name) {
    return prefix + name;
  }

  /** Uploads new random content, with retries while the cluster recovers from a fault. */
  void put(String location, String name, int size) {
    byte[] content = new byte[size];
    random.nextBytes(content);
    waitUntil("the upload of " + name, () -> cluster.putObject(location, getKey(name), content));
    contentsByName.put(name, content);
    deletedNames.remove(name);
  }

  void delete(String location, String name) {
    cluster.getClient(location).deleteObject(request -> request.bucket(BUCKET).key(getKey(name)));
    contentsByName.remove(name);
    deletedNames.add(name);
  }

  byte[] readTail(S3Client client, String name, int maxLength) {
    return client
        .getObjectAsBytes(
            request -> request.bucket(BUCKET).key(getKey(name)).range("bytes=-" + maxLength))
        .asByteArrayUnsafe();
  }

  byte[] getExpectedContent(String name) {
    return contentsByName.get(name);
  }

  /** Reads every object and the listing, and expects the last acknowledged state. */
  void assertReadableFrom(String location) {
    assertTailsReadableFrom(location, Integer.MAX_VALUE);
  }

  /** Like {@link #assertReadableFrom} for a slow link: reads only each object's last bytes. */
  void assertTailsReadableFrom(String location, int maxLength) {
    contentsByName.forEach(
        (name, content) -> {
          byte[] expected =
              Arrays.copyOfRange(content, Math.max(0, content.length - maxLength), content.length);
          assertThat(
                  Arrays.mismatch(readTail(cluster.getClient(location), name, maxLength), expected))
              .as("the first wrong offset of %s in %s", name, location)
              .isEqualTo(-1);
        });
    for (String name : deletedNames) {
      assertThatExceptionOfType(NoSuchKeyException.class)
          .isThrownBy(() -> cluster.getObject(location, getKey(name)));
    }
    assertThat(
            cluster
                .getClient(location)
                .listObjectsV2(request -> request.bucket(BUCKET).prefix(prefix))
                .contents())
        .extracting(S3Object::key)
        .containsExactlyElementsOf(contentsByName.keySet().stream().map(this::getKey).toList());
  }

  String getState(String name) {
    return cluster.locate(getKey(name)).required("state").asText();
  }

  /** Returns the {@code locate} entry of the extent that holds most of the object. */
  JsonNode getLargestExtent(String name) {
    return cluster
        .locate(getKey(name))
        .required("extents")
        .valueStream()
        .max(Comparator.comparingLong(extent -> extent.required("bytes").asLong()))
        .orElseThrow();
  }

  List<String> listNodeNames(String name) {
    return getLargestExtent(name).required("nodes").valueStream().map(JsonNode::asText).toList();
  }
}
