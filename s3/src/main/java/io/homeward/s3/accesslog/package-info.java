/** The optional log with one line for each request. */
package io.homeward.s3.accesslog;
