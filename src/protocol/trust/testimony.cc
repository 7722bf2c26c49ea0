#include "protocol/trust/testimony.h"

#include "protocol/roster/witnesses.h"

namespace tenure {

void Testimony::resume(const Note& note) {
  note_ = inherited_ = note;
  early_until_ = disks_.scheduler().now() + disks_.timers().refresh();
}

void Testimony::look() {
  Word& word = is_early() ? note_.early : note_.whole;
  const Time now = disks_.scheduler().now();
  word = {hosts_seen(disks_, roster_, now), disks_.answering(), now};
}

Testimony::Word Testimony::give(Time date) {
  Word given{.sees = hosts_seen(disks_, roster_, date)};
  if (!is_early()) {
    note_.whole = {given.sees, disks_.answering(), date};
    return given;
  }
  for (const Word& word : {inherited_.whole, inherited_.early}) {
    if (disks_.scheduler().now() >= word.date + disks_.longest_span().expiry) continue;
    add_older_word(given.sees, word.sees, date - word.date);
    given.disks |= word.disks;
  }
  return given;
}

}  // namespace tenure
