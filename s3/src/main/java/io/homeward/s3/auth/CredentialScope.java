package io.homeward.s3.auth;

import io.homeward.s3.wire.S3Error;

/**
 * A SigV4 credential, {@code <accessKeyId>/<date>/<region>/s3/aws4_request}. Any region is
 * accepted, so that a signed URL works at every gateway.
 *
 * @param scope everything after the access key id
 */
record CredentialScope(String accessKeyId, String scope) {
  static final int DATE_LENGTH = 8;
  static final String S3_SUFFIX = "/s3/aws4_request";
  static final String STS_SUFFIX = "/sts/aws4_request";
  private static final int MAX_REGION_LENGTH = 64;

  static CredentialScope parse(String credential, S3Error error) {
    return parse(credential, S3_SUFFIX, error);
  }

  static CredentialScope parse(String credential, String suffix, S3Error error) {
    int dateIndex = credential.indexOf('/') + 1;
    int regionIndex = dateIndex + DATE_LENGTH + 1;
    int suffixIndex = credential.length() - suffix.length();
    if (dateIndex <= 1
        || !credential.endsWith(suffix)
        || credential.indexOf('/', dateIndex) != regionIndex - 1
        || credential.indexOf('/', regionIndex) != suffixIndex
        || suffixIndex - regionIndex > MAX_REGION_LENGTH) {
      throw error.createException(
          "The credential must have the form <access key id>/<yyyymmdd>/<region>%s", suffix);
    }
    return new CredentialScope(
        credential.substring(0, dateIndex - 1), credential.substring(dateIndex));
  }
}
