package io.homeward.clienttests;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Checks the AWS SDK for Java. It takes its region and credentials from the environment. */
public final class JavaSdkCheck {
  private static final String BUCKET = "clips";
  private static final String PREFIX = "java/";

  private JavaSdkCheck() {}

  /** Takes the upload endpoint, the read endpoint, and a directory of files. */
  public static void main(String[] arguments) throws IOException {
    try (S3Client writer = createClient(arguments[0]);
        S3Client reader = createClient(arguments[1]);
        Stream<Path> entries = Files.list(Path.of(arguments[2]))) {
      List<Path> files = entries.sorted().toList();
      for (Path file : files) {
        writer.putObject(request -> request.bucket(BUCKET).key(getKey(file)), file);
      }
      checkListing(reader, files);
      for (Path file : files) {
        byte[] content =
            reader
                .getObjectAsBytes(request -> request.bucket(BUCKET).key(getKey(file)))
                .asByteArray();
        if (!Arrays.equals(content, Files.readAllBytes(file))) {
          throw new AssertionError("The download differs from " + file);
        }
        writer.deleteObject(request -> request.bucket(BUCKET).key(getKey(file)));
      }
      checkListing(reader, List.of());
    }
  }

  private static S3Client createClient(String endpoint) {
    return S3Client.builder().endpointOverride(URI.create(endpoint)).build();
  }

  private static String getKey(Path file) {
    return PREFIX + file.getFileName();
  }

  private static void checkListing(S3Client client, List<Path> expectedFiles) {
    List<String> keys =
        client.listObjectsV2(request -> request.bucket(BUCKET).prefix(PREFIX)).contents().stream()
            .map(S3Object::key)
            .toList();
    if (!keys.equals(expectedFiles.stream().map(JavaSdkCheck::getKey).toList())) {
      throw new AssertionError("Listed " + keys + "; expected " + expectedFiles);
    }
  }
}
