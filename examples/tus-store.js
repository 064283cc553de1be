// A data store for @tus/server that any number of servers can share without a lock.
//
// Part N always holds the file's bytes from (N - 1) * PART_SIZE, and is stored only when it is
// whole. A request that is repeated, or that ends late on another server, therefore writes the same
// bytes again. The bytes after the last whole part wait in the object "ID.tail".
import { randomUUID } from "node:crypto";
import { S3ServiceException } from "@aws-sdk/client-s3";
import { DataStore, ERRORS, Upload } from "@tus/server";

const PART_SIZE = 5 * 1024 * 1024;
const MAX_PART_COUNT = 10_000;

/**
 * The content of the object "ID.tus". `token` is also in the metadata of the finished object.
 * @typedef {{upload: Upload, size: number, uploadId: string, token: string}} Descriptor
 */

/**
 * Resolves to undefined if `request` fails with the S3 error `errorName`.
 * @template T
 * @param {string} errorName
 * @param {Promise<T>} request
 */
async function ignoreError(errorName, request) {
  try {
    return await request;
  } catch (error) {
    if (error instanceof S3ServiceException && error.name === errorName) return undefined;
    throw error;
  }
}

export class HomewardStore extends DataStore {
  extensions = ["creation", "creation-with-upload", "termination"];
  #s3;
  #bucket;

  /**
   * @param {import("@aws-sdk/client-s3").S3} s3
   * @param {string} bucket
   */
  constructor(s3, bucket) {
    super();
    this.#s3 = s3;
    this.#bucket = bucket;
  }

  /** @param {Upload} upload */
  async create(upload) {
    const { id, size } = upload;
    if (size === undefined) throw ERRORS.INVALID_LENGTH;
    if (size > PART_SIZE * MAX_PART_COUNT) throw ERRORS.ERR_MAX_SIZE_EXCEEDED;
    const token = randomUUID();
    const { UploadId: uploadId } = await this.#s3.createMultipartUpload({
      ...this.#addressObject(id),
      ContentType: upload.metadata?.contentType ?? undefined,
      CacheControl: upload.metadata?.cacheControl ?? undefined,
      Metadata: { "tus-token": token },
    });
    // An id that is in use is refused, because two files would share its URL.
    await this.#s3.putObject({
      ...this.#addressObject(`${id}.tus`),
      Body: JSON.stringify({ upload, size, uploadId, token }),
      IfNoneMatch: "*",
    });
    return upload;
  }

  /**
   * The offset equals the size only if the object exists, because clients take that for success.
   * @param {string} id
   */
  async getUpload(id) {
    const descriptor = await this.#readDescriptor(id);
    const parts = await ignoreError("NoSuchUpload", this.#listContiguousParts(descriptor));
    if (parts === undefined) {
      await this.#requireObject(descriptor);
      return new Upload({ ...descriptor.upload, offset: descriptor.size });
    }
    if (descriptor.size === 0) throw ERRORS.FILE_NOT_FOUND;
    // After a failed completion, the client sends the last part again, which repeats it.
    const lastPartIndex = Math.ceil(descriptor.size / PART_SIZE) - 1;
    const partOffset = Math.min(parts.length, lastPartIndex) * PART_SIZE;
    const tail = await this.#findTail(id);
    const offset = tail?.startOffset === partOffset ? tail.endOffset : partOffset;
    return new Upload({ ...descriptor.upload, offset });
  }

  /**
   * @param {AsyncIterable<Uint8Array>} stream
   * @param {string} id
   * @param {number} offset
   */
  async write(stream, id, offset) {
    const descriptor = await this.#readDescriptor(id);
    let length = offset % PART_SIZE;
    let partOffset = offset - length;
    let chunks = length > 0 ? [await this.#readTail(id, partOffset, length)] : [];
    for await (const chunk of stream) {
      chunks.push(chunk);
      length += chunk.length;
      while (length >= PART_SIZE && partOffset + PART_SIZE < descriptor.size) {
        const bytes = Buffer.concat(chunks);
        await this.#uploadPart(descriptor, partOffset, bytes.subarray(0, PART_SIZE));
        chunks = [bytes.subarray(PART_SIZE)];
        length -= PART_SIZE;
        partOffset += PART_SIZE;
      }
    }
    if (partOffset + length === descriptor.size) {
      await this.#uploadPart(descriptor, partOffset, Buffer.concat(chunks));
      await this.#completeUpload(descriptor);
    } else if (partOffset + length > offset && length > 0) {
      await this.#saveTail(descriptor, partOffset, Buffer.concat(chunks));
    }
    return partOffset + length;
  }

  /**
   * Terminates an upload. A finished object stays.
   * @param {string} id
   */
  async remove(id) {
    const upload = this.#addressUpload(await this.#readDescriptor(id));
    await ignoreError("NoSuchUpload", this.#s3.abortMultipartUpload(upload));
    await this.#deleteTail(id);
    await this.#s3.deleteObject(this.#addressObject(`${id}.tus`));
  }

  /** @param {string} key */
  #addressObject(key) {
    return { Bucket: this.#bucket, Key: key };
  }

  /** @param {Descriptor} descriptor */
  #addressUpload({ upload, uploadId }) {
    return { ...this.#addressObject(upload.id), UploadId: uploadId };
  }

  /**
   * @param {string} id
   * @returns {Promise<Descriptor>}
   */
  async #readDescriptor(id) {
    const request = this.#s3.getObject(this.#addressObject(`${id}.tus`));
    const body = (await ignoreError("NoSuchKey", request))?.Body;
    if (body === undefined) throw ERRORS.FILE_NOT_FOUND;
    return JSON.parse(await body.transformToString());
  }

  /**
   * Fails with status 410 if the multipart upload has expired or was aborted.
   * @param {Descriptor} descriptor
   */
  async #requireObject({ upload, token }) {
    const request = this.#s3.headObject(this.#addressObject(upload.id));
    const object = await ignoreError("NotFound", request);
    if (object?.Metadata?.["tus-token"] !== token) throw ERRORS.FILE_NO_LONGER_EXISTS;
  }

  /** @param {Descriptor} descriptor */
  async #listContiguousParts(descriptor) {
    /** @type {import("@aws-sdk/client-s3").CompletedPart[]} */
    const parts = [];
    while (true) {
      const page = await this.#s3.listParts({
        ...this.#addressUpload(descriptor),
        PartNumberMarker: String(parts.length),
      });
      for (const { PartNumber, ETag } of page.Parts ?? []) {
        if (PartNumber !== parts.length + 1) return parts;
        parts.push({ PartNumber, ETag });
      }
      if (!page.IsTruncated) return parts;
    }
  }

  /**
   * @param {Descriptor} descriptor
   * @param {number} partOffset
   * @param {Uint8Array} bytes
   */
  async #uploadPart(descriptor, partOffset, bytes) {
    const PartNumber = partOffset / PART_SIZE + 1;
    await this.#s3.uploadPart({ ...this.#addressUpload(descriptor), PartNumber, Body: bytes });
  }

  /** @param {Descriptor} descriptor */
  async #completeUpload(descriptor) {
    await this.#s3.completeMultipartUpload({
      ...this.#addressUpload(descriptor),
      MultipartUpload: { Parts: await this.#listContiguousParts(descriptor) },
      MpuObjectSize: descriptor.size,
    });
    // The object exists, so a failure here must not keep the server's onUploadFinish from running.
    await this.#deleteTail(descriptor.upload.id).catch(console.warn);
  }

  /** @param {string} id */
  async #findTail(id) {
    const request = this.#s3.headObject(this.#addressObject(`${id}.tail`));
    const tail = await ignoreError("NotFound", request);
    if (tail === undefined) return undefined;
    const startOffset = Number(tail.Metadata?.offset);
    return { startOffset, endOffset: startOffset + Number(tail.ContentLength), etag: tail.ETag };
  }

  /**
   * Fails with status 409 if another request has moved the upload on to a later part.
   * @param {string} id
   * @param {number} partOffset
   * @param {number} length
   */
  async #readTail(id, partOffset, length) {
    const request = this.#s3.getObject(this.#addressObject(`${id}.tail`));
    const tail = await ignoreError("NoSuchKey", request);
    const bytes = await tail?.Body?.transformToByteArray();
    if (!bytes || bytes.length < length || Number(tail?.Metadata?.offset) !== partOffset) {
      throw ERRORS.INVALID_OFFSET;
    }
    return bytes.subarray(0, length);
  }

  /**
   * Replaces only a tail that ends earlier, so that a late request does not lower the offset.
   * @param {Descriptor} descriptor
   * @param {number} partOffset
   * @param {Uint8Array} bytes
   */
  async #saveTail(descriptor, partOffset, bytes) {
    const { id } = descriptor.upload;
    const tail = await this.#findTail(id);
    if (tail && tail.endOffset >= partOffset + bytes.length) return;
    await this.#s3.putObject({
      ...this.#addressObject(`${id}.tail`),
      ...(tail ? { IfMatch: tail.etag } : { IfNoneMatch: "*" }),
      Metadata: { offset: String(partOffset) },
      Body: bytes,
    });
    // Another request may have ended the upload, and nothing else would delete this tail.
    const request = this.#s3.listParts({ ...this.#addressUpload(descriptor), MaxParts: 1 });
    if (!(await ignoreError("NoSuchUpload", request))) await this.#deleteTail(id);
  }

  /** @param {string} id */
  async #deleteTail(id) {
    await this.#s3.deleteObject(this.#addressObject(`${id}.tail`));
  }
}
