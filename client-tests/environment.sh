# shellcheck shell=bash
# Points every client at the cluster that start_cluster of benchmarks/lib.sh has started, and away
# from the user's own configuration.

export_client_environment() {
  local cluster_file=${cluster_directory:?}/cluster.json
  PATH=${root:?}/client-tests/.tools/bin:$PATH:/usr/sbin
  UPLOAD_ENDPOINT=$(jq --raw-output '.regions.usw.endpoints[0]' "$cluster_file")
  READ_ENDPOINT=$(jq --raw-output '.regions.fra.endpoints[0]' "$cluster_file")
  AWS_ACCESS_KEY_ID=$(jq --raw-output .access_key "$cluster_file")
  AWS_SECRET_ACCESS_KEY=$(jq --raw-output .secret_key "$cluster_file")
  unset AWS_PROFILE AWS_SESSION_TOKEN AWS_ENDPOINT_URL_S3
  export UPLOAD_ENDPOINT READ_ENDPOINT AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
  export AWS_ENDPOINT_URL=$UPLOAD_ENDPOINT AWS_REGION=us-east-1 AWS_DEFAULT_REGION=us-east-1
  export AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null AWS_EC2_METADATA_DISABLED=true
  export CA_FILE=$cluster_directory/ca.crt
  export AWS_CA_BUNDLE=$CA_FILE NODE_EXTRA_CA_CERTS=$CA_FILE
  export MC_CONFIG_DIR=$cluster_directory/mc MC_UPDATE=off RCLONE_CONFIG=/dev/null
  export LC_ALL=C.UTF-8 no_proxy=127.0.0.1,localhost NO_PROXY=127.0.0.1,localhost
  mkdir -p "$MC_CONFIG_DIR/certs/CAs"
  cp "$CA_FILE" "$MC_CONFIG_DIR/certs/CAs/"
}
