/** Signatures, and the rules that decide what a caller may do. */
package io.homeward.s3.auth;
