# shellcheck shell=bash
# Selects the JDK. The caller sets $root to the checkout or the unpacked archive.

is_jdk_25() {
  [[ -x $1/bin/java ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

# Exports JAVA_HOME and succeeds if a JDK 25 is installed in one of the usual locations.
find_jdk() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" "${root:?}/.jdk/lib/jvm" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

# Exports JAVA_HOME, after installing JDK 25 into $root/.jdk if necessary, or exits.
require_jdk() {
  find_jdk && return
  local installer
  for installer in micromamba conda; do
    if command -v "$installer" >/dev/null; then
      echo "Installing JDK 25 into $root/.jdk with $installer" >&2
      "$installer" create --yes --quiet --prefix "$root/.jdk" --override-channels \
        --channel conda-forge 'openjdk=25' >&2 && find_jdk && return
    fi
  done
  cat >&2 <<'MESSAGE'
Homeward needs JDK 25, and none was found. Install one of these and run the command again:
  Debian 13, Ubuntu 24.04 or newer:  apt install openjdk-25-jdk-headless
  Fedora, RHEL:                      dnf install java-25-openjdk-devel
  macOS:                             brew install --cask temurin@25
  Other systems:                     unpack https://adoptium.net/temurin/releases/?version=25
                                     and set JAVA_HOME to that directory
MESSAGE
  exit 1
}
