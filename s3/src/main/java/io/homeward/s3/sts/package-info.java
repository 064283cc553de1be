/** The STS call that issues temporary credentials. */
package io.homeward.s3.sts;
