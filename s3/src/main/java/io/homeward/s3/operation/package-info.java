/** What all S3 operations share: their names, context, conditions and responses. */
package io.homeward.s3.operation;
