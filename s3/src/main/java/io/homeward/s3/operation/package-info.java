/** Routing, and the S3 operations on top of an object store. */
package io.homeward.s3.operation;
