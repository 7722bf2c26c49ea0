# shellcheck shell=bash
# Completes Tenure's programs from their own --help.

_tenure_subcommands() { sed -nE '/^Subcommands:/,/^$/ s/^  ([a-z][a-z-]*)( .*)?$/\1/p' <<<"$1"; }

_tenure() {
  local current=$2 command=("${1/#\~/$HOME}") help index words
  help=$("${command[@]}" --help 2>/dev/null)
  for ((index = 1; index < COMP_CWORD; index++)); do
    if [[ ${COMP_WORDS[index]} == -- ]]; then
      _command_offset $((index + 1))
      return
    elif _tenure_subcommands "$help" | grep -qxFe "${COMP_WORDS[index]}"; then
      command+=("${COMP_WORDS[index]}")
      help=$("${command[@]}" --help 2>/dev/null)
    fi
  done

  if [[ $current == -* ]]; then
    words=$(sed -nE 's/^  (-[a-z],)?(--[a-z][a-z-]*).*/\2/p' <<<"$help")
  elif [[ $3 =~ ^--[a-z-]+$ ]]; then
    words=$(sed -nE "s/^  (-[a-z],)?$3 [^ ]*\{([^}]*)\}.*/\2/p" <<<"$help" | tr , ' ')
  else
    words=$(_tenure_subcommands "$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}

complete -o default -F _tenure tenure tenured tenure-ha tenure-protect tenure-watchdog \
  tenure-disk tenure-lab tenure-lab-client tenure-sim
