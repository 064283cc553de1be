/** HTTP connections: flow control, timeouts, memory limits and TLS. */
package io.homeward.s3.http;
