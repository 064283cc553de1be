package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.CRC64;
import com.alipay.sofa.jraft.util.CrcUtil;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlicedCrc64Test {
  @Test
  void givesJraftsChecksumAtEveryOffsetAndLength() {
    var bytes = new byte[300];
    new Random(1).nextBytes(bytes);
    SlicedCrc64.install();

    for (int offset = 0; offset <= Long.BYTES; offset++) {
      for (int length = 0; offset + length <= bytes.length; length++) {
        var expected = new CRC64();
        expected.update(bytes, offset, length);
        assertThat(CrcUtil.crc64(bytes, offset, length)).isEqualTo(expected.getValue());
      }
    }
  }
}
