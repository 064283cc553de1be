"""Shared by the checks of the documented recipes. As a program, prints a page's code blocks."""

import os
import re
import sys
import textwrap
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

ROOT = Path(__file__).resolve().parent.parent
MIB = 1 << 20


def read_code_blocks(page_name: str, language: str) -> list[str]:
    page = (ROOT / "docs" / page_name).read_text()
    blocks = re.findall(rf"```{language}\n(.*?) *```", page, re.DOTALL)
    assert blocks, f"page_name={page_name} has no block with language={language}"
    return [textwrap.dedent(block) for block in blocks]


def create_client(endpoint: str) -> Any:
    """Uploads without checksums, so that a client's own verification hides no wrong download."""
    config = Config(signature_version="s3v4", request_checksum_calculation="when_required")
    return boto3.client(
        "s3", endpoint_url=endpoint, region_name=os.environ["AWS_REGION"], config=config
    )


if __name__ == "__main__":
    print(*read_code_blocks(sys.argv[1], sys.argv[2]), sep="\n")
