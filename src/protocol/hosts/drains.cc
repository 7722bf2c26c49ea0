#include "protocol/hosts/drains.h"

namespace tenure {

Drains::Drains(Disks& disks, Board& board, std::function<void(HostId)> on_news)
    : disks_(disks), board_(board), on_news_(std::move(on_news)) {
  tasks_.spawn(keep_posting());
}

DiskSet Drains::drained(HostId id) const {
  // Of an array that is gone, the board may have only the waiver of a peer that runs 0.2.0.
  return (board_[id].drained & ~disks_.gone()) | disks_.drained_since(board_.retired_at(id));
}

DiskSet Drains::checked(HostId id) const {
  return board_[id].drained | disks_.checked_since(board_.retired_at(id));
}

void Drains::start(HostId id, DiskSet undrained, Lane lane) {
  disks_.drain_since(board_.retired_at(id), undrained, lane);
  draining_[id] |= undrained;
  started_.notify();
}

// Returns whether no check is left.
bool Drains::post_finished() {
  const DiskSet waived = disks_.waived();
  const DiskSet newly_waived = waived & ~std::exchange(waived_, waived);
  for (auto& [id, disks] : draining_) {
    // The ID may have been retired again since the check began.
    disks_.drain_since(board_.retired_at(id), disks);
    const DiskSet passed = checked(id);
    if ((disks & (passed | newly_waived)).none()) continue;
    if (passed != board_[id].drained) board_.post(id, {board_[id].retired, passed});
    disks &= ~passed;
    on_news_(id);
  }
  std::erase_if(draining_, [](const auto& entry) { return entry.second.none(); });
  return draining_.empty();
}

Task<> Drains::keep_posting() {
  for (;;) {
    co_await started_.until([this] { return !draining_.empty(); });
    co_await disks_.changed().until([this] { return post_finished(); });
  }
}

}  // namespace tenure
