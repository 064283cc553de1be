package io.homeward.gateway.encryption;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.homeward.protocol.encryption.MasterKeyIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The master keys of a gateway. The first encrypts new objects. Thread-safe. */
public final class MasterKeys {
  public static final MasterKeys NONE = new MasterKeys(List.of());

  private static final int MAX_MISSING_ID_COUNT = 16;

  private static final Pattern HEXADECIMAL_KEY = Pattern.compile("\\p{XDigit}{64}");
  private static final Pattern BASE64_KEY = Pattern.compile("[A-Za-z0-9+/]{43}=?");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final SequencedMap<Long, DerivationKey> keysById = new LinkedHashMap<>();
  private final Set<Long> missingIds = new ConcurrentSkipListSet<>();

  public MasterKeys(List<ByteString> keys) {
    keys.stream().map(DerivationKey::new).forEach(key -> keysById.put(key.computeId(), key));
  }

  /** Reads one key per line, apart from empty lines and comments. No error quotes a line. */
  public static MasterKeys read(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    List<String> lines = text.replace(BYTE_ORDER_MARK, "").lines().map(String::strip).toList();
    List<ByteString> keys = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (HEXADECIMAL_KEY.matcher(line).matches()) {
        keys.add(ByteString.copyFrom(HexFormat.of().parseHex(line)));
      } else if (BASE64_KEY.matcher(line).matches()) {
        keys.add(ByteString.copyFrom(Base64.getDecoder().decode(line)));
      } else {
        checkArgument(
            line.isEmpty() || line.startsWith("#"),
            "line %s of %s is not a key of 32 bytes in hexadecimal or Base64",
            index + 1,
            file);
      }
    }
    checkArgument(!keys.isEmpty(), "%s has no key; create one with `openssl rand -hex 32`", file);
    return new MasterKeys(keys);
  }

  /** Returns the keys' public ids, in the order of the file. */
  public List<String> listIds() {
    return keysById.keySet().stream().map(MasterKeys::formatId).toList();
  }

  MasterKeyIds getLoadedIds() {
    return MasterKeyIds.newBuilder().addAllIds(keysById.keySet()).build();
  }

  /** Returns the ids of the keys that reads have needed, but that are not loaded. */
  public List<String> listMissingIds() {
    return missingIds.stream().map(MasterKeys::formatId).toList();
  }

  static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  Map.@Nullable Entry<Long, DerivationKey> findCurrentKey() {
    return keysById.firstEntry();
  }

  @Nullable DerivationKey findKey(long id) {
    DerivationKey key = keysById.get(id);
    if (key == null && missingIds.size() < MAX_MISSING_ID_COUNT) {
      missingIds.add(id);
    }
    return key;
  }
}
