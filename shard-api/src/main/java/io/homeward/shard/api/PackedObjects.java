package io.homeward.shard.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import io.homeward.protocol.index.ScannedObject;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.ObjectInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The objects of a page as they cross the link. Sorted keys share long prefixes, and the index
 * passes each info on without decoding it. Numbers are varints:
 *
 * <pre>
 * object: shared_prefix_length suffix_length suffix info_length info
 * </pre>
 */
public final class PackedObjects {
  private static final int MAX_VARINTS_BYTES = 3 * 5;

  private PackedObjects() {}

  public static ByteString encodeObjects(List<ScannedObject> objects) {
    int maxLength = 0;
    for (ScannedObject object : objects) {
      maxLength += MAX_VARINTS_BYTES + object.getKey().size() + object.getInfo().size();
    }
    byte[] bytes = new byte[maxLength];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    byte[] previousKey = {};
    try {
      for (ScannedObject object : objects) {
        byte[] key = object.getKey().toByteArray();
        int sharedLength = Math.max(0, Arrays.mismatch(previousKey, key));
        output.writeUInt32NoTag(sharedLength);
        output.writeUInt32NoTag(key.length - sharedLength);
        output.writeRawBytes(key, sharedLength, key.length - sharedLength);
        output.writeBytesNoTag(object.getInfo());
        previousKey = key;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes, 0, output.getTotalBytesWritten());
  }

  public static List<ListedObject> decodeObjects(ByteString packed) {
    List<ListedObject> objects = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(packed.toByteArray());
    byte[] key = {};
    try {
      while (!input.isAtEnd()) {
        int sharedLength = input.readUInt32();
        byte[] suffix = input.readByteArray();
        key = Arrays.copyOf(key, sharedLength + suffix.length);
        System.arraycopy(suffix, 0, key, sharedLength, suffix.length);
        ObjectInfo info =
            input.readMessage(ObjectInfo.parser(), ExtensionRegistryLite.getEmptyRegistry());
        objects.add(ListedObject.newBuilder().setKey(new String(key, UTF_8)).setInfo(info).build());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return objects;
  }
}
