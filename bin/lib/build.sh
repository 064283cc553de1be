# shellcheck shell=bash
# Builds the checkout at $root into $lib_directory.

lib_directory=${root:?}/cli/target/lib

run_maven() {
  # The protobuf plugin leaves the classes of removed messages behind, which then fail to compile.
  local generated=$root/protocol/target
  if [[ -d $generated && -n $(find "$root/protocol/src" -name '*.proto' -newer "$generated") ]]; then
    rm -rf "$generated"
  fi
  (cd "$root" && ./mvnw --batch-mode --no-transfer-progress "$@")
}

# The build writes the stamp file last, so an interrupted build does not count.
is_build_current() {
  local stamp=$lib_directory/build.stamp
  [[ -f $stamp ]] &&
    [[ -z $(find "$root/pom.xml" "$root"/*/pom.xml "$root"/*/src/main -newer "$stamp" -print -quit) ]]
}

build_if_needed() {
  is_build_current && return
  mkdir -p "$root/target"
  local log=$root/target/build.log
  (
    # Concurrent commands wait for one build. macOS has no flock.
    if command -v flock >/dev/null; then flock 9; fi
    is_build_current && exit
    echo "Building Homeward (log: $log)" >&2
    if ! run_maven --threads 1C --projects cli --also-make -Dmaven.test.skip \
      -Dspotless.check.skip package >"$log" 2>&1; then
      grep -E '^\[(ERROR|WARNING)\]' "$log" >&2 || tail -n 40 "$log" >&2
      echo "The build failed; see $log" >&2
      exit 1
    fi
  ) 9>"$root/target/build.lock"
}
