/** The asynchronous interface between the S3 protocol and the gateway that stores objects. */
package io.homeward.objectapi;
