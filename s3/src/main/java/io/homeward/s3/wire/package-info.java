/** The vocabulary of the S3 protocol: requests, responses, errors, encodings and limits. */
package io.homeward.s3.wire;
