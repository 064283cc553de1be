# A bucket with Terraform's usual companion resources. The credentials come from AWS_ACCESS_KEY_ID
# and AWS_SECRET_ACCESS_KEY.

terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}

variable "endpoint" {
  description = "A gateway's URL"
  type        = string
}

variable "queue_arn" {
  description = "From: homeward notification-target add"
  type        = string
}

variable "team" {
  type    = string
  default = "video"
}

provider "aws" {
  region                      = "us-east-1"
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_region_validation      = true
  skip_requesting_account_id  = true

  endpoints {
    iam       = var.endpoint
    s3        = var.endpoint
    s3control = var.endpoint
    sts       = var.endpoint
  }
}

resource "aws_s3_bucket" "videos" {
  bucket        = "videos"
  force_destroy = true
  tags          = { team = var.team }
}

resource "aws_s3_bucket_versioning" "videos" {
  bucket = aws_s3_bucket.videos.id
  versioning_configuration {
    status = "Enabled"
  }
}

resource "aws_s3_bucket_lifecycle_configuration" "videos" {
  bucket = aws_s3_bucket.videos.id

  rule {
    id     = "raw"
    status = "Enabled"
    filter {
      and {
        prefix = "raw/"
        tags   = { transcoded = "true" }
      }
    }
    expiration {
      days = 30
    }
  }

  rule {
    id     = "cleanup"
    status = "Enabled"
    filter {}
    expiration {
      expired_object_delete_marker = true
    }
    noncurrent_version_expiration {
      noncurrent_days           = 7
      newer_noncurrent_versions = 2
    }
    abort_incomplete_multipart_upload {
      days_after_initiation = 2
    }
  }
}

resource "aws_s3_bucket_notification" "videos" {
  bucket = aws_s3_bucket.videos.id
  queue {
    queue_arn     = var.queue_arn
    events        = ["s3:ObjectCreated:*"]
    filter_suffix = ".mp4"
  }
}

resource "aws_s3_bucket_ownership_controls" "videos" {
  bucket = aws_s3_bucket.videos.id
  rule {
    object_ownership = "BucketOwnerEnforced"
  }
}

resource "aws_s3_bucket_public_access_block" "videos" {
  bucket                  = aws_s3_bucket.videos.id
  block_public_acls       = true
  block_public_policy     = true
  ignore_public_acls      = true
  restrict_public_buckets = true
}

resource "aws_s3_object" "readme" {
  bucket  = aws_s3_bucket_versioning.videos.id
  key     = "README.txt"
  content = "Raw videos expire 30 days after their upload."
  tags    = { team = var.team }
}
