# shellcheck shell=bash
# Locates a JDK 25. Reads each candidate's release file, so that no JVM has to start.

is_jdk_25() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line; do
    [[ $line == JAVA_VERSION=\"25[.\"-]* ]] && return 0
  done <"$1/release"
  return 1
}

# Sets jdk_home from JAVA_HOME, the usual install directories or PATH; returns 1 if none has JDK 25.
find_jdk() {
  local java_path
  for jdk_home in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.jdks/* ~/.sdkman/candidates/java/* {,~}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    is_jdk_25 "$jdk_home" && return 0
  done
  java_path=$(command -v java) || return 1
  java_path=$(readlink -f "$java_path")
  jdk_home=${java_path%/bin/java}
  is_jdk_25 "$jdk_home"
}

require_jdk() {
  find_jdk && return 0
  echo "error: Winnow requires JDK 25, and none is in JAVA_HOME, on PATH or in the usual install directories." >&2
  echo "Install one from https://adoptium.net or with your package manager, or set JAVA_HOME to one." >&2
  exit 1
}
