#include "protocol/io/failed_writes.h"

#include <algorithm>

namespace tenure {
namespace {

Range with_all_probes(Range range) {
  return Layout::scratch().overlaps(range) ? Layout::scratch() : range;
}

}  // namespace

void FailedWrites::note_failure(Range range, std::string error, Time sent) {
  Failure failure{with_all_probes(range), std::move(error), sent};
  std::erase_if(failures_, [&](const Failure& earlier) {
    if (!earlier.range.overlaps(failure.range)) return false;
    failure.repeated = failure.repeated || earlier.repeated || earlier.others_work;
    return true;
  });
  failures_.push_back(std::move(failure));
}

void FailedWrites::note_success(Range range, Time since) {
  range = with_all_probes(range);
  for (Failure& failure : failures_) {
    failure.others_work = true;
    if (range.contains(failure.range.first)) failure.range.take(range.end() - failure.range.first);
  }
  std::erase_if(failures_, [since](const Failure& failure) {
    return failure.range.count == 0 || failure.when < since;
  });
}

std::optional<Fault> FailedWrites::fault() const {
  if (failures_.empty()) return std::nullopt;
  const auto is_lasting = [](const Failure& failure) {
    return failure.repeated && failure.range != Layout::scratch();
  };
  const Failure& last = failures_.back();
  if (const auto lasting = std::ranges::find_if(failures_, is_lasting); lasting != failures_.end())
    return Fault{fmt::format("writes fail at sector {}: {}", lasting->range.first, lasting->error),
                 true};
  if (!last.others_work) return Fault{"writes fail: " + last.error, true};
  return Fault{fmt::format("a write failed at sector {}: {}", last.range.first, last.error)};
}

}  // namespace tenure
