/** Streaming decoders and verification of request bodies. */
package io.homeward.s3.body;
