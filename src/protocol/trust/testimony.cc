#include "protocol/trust/testimony.h"

#include "protocol/trust/witnesses.h"

namespace tenure {

void Testimony::resume(const Note& note) {
  note_ = inherited_ = note;
  early_until_ = disks_.scheduler().now() + disks_.timers().refresh();
}

void Testimony::look() {
  Word& word = is_early() ? note_.early : note_.whole;
  word = {hosts_seen(disks_, roster_), disks_.answering(), disks_.scheduler().now(),
          end_of_word(disks_, roster_)};
}

Testimony::Word Testimony::give() {
  if (!is_early()) {
    look();
    return {.sees = note_.whole.sees, .until = note_.whole.until};
  }
  Word given{.sees = hosts_seen(disks_, roster_), .until = end_of_word(disks_, roster_)};
  for (const Word& word : {inherited_.whole, inherited_.early}) {
    if (disks_.scheduler().now() >= word.date + disks_.timers().expiry) continue;
    given.sees |= word.sees;
    given.disks |= word.disks;
    given.until = std::max(given.until, word.until);
  }
  return given;
}

}  // namespace tenure
