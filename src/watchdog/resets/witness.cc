#include "watchdog/resets/witness.h"

namespace tenure {
namespace {

constexpr Duration kSettlePatience = 2s;
constexpr Duration kRetry = 1s;

}  // namespace

Witness::Witness(EventLoop& loop, Notes notes, Author author, Observe observe)
    : loop_(loop),
      notes_(std::move(notes)),
      author_(author),
      observe_(std::move(observe)),
      alarm_(loop.io(), [this] { look(); }),
      threads_(loop.io()) {
  alarm_.set(kLongAgo);
}

void Witness::recall(std::function<void(const Reset&)> found) {
  threads_.run(IoThreads::Turn::kLater, [this, notes = notes_, found = std::move(found)] {
    notes.prune();
    return [this, found, reset = notes.last_reset()] {
      if (!reset) return;
      if (reset->last_boot) loop_.log(LogLevel::kWarning, reset->sentence);
      found(*reset);
    };
  });
}

void Witness::settle() {
  const Time end = loop_.now() + kSettlePatience;
  loop_.run_until([&] {
    if (!writing_ && !failing_) look();
    return !writing_ || loop_.now() > end;
  });
}

void Witness::look() {
  alarm_.set(loop_.now() + kInterval);
  if (writing_) return;
  const std::optional<ResetNote> note = observe_();
  if (!note || note == written_) return;
  writing_ = true;
  threads_.run(IoThreads::Turn::kFirst, [this, notes = notes_, author = author_, note = *note] {
    return [this, note, done = notes.write(author, note, std::time(nullptr))] {
      writing_ = false;
      written_ = done ? std::optional(note) : std::nullopt;
      if (!done && !failing_) {
        loop_.log(LogLevel::kWarning, "a reset would go unexplained: " + done.error());
      }
      failing_ = !done;
      if (failing_) alarm_.set(loop_.now() + kRetry);
    };
  });
}

}  // namespace tenure
