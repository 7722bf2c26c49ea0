#include "lab/machines/seats.h"

#include <algorithm>
#include <map>
#include <ostream>

#include "lab/records.h"

namespace tenure::lab {
namespace {

// A machine that lost power may have lost the records that lifted its faults, and they do not
// outlast it. When it died is unknown, so they count only until they were last known to stand.
void lift_open_faults(judge::History& history) {
  std::map<judge::Line, judge::FaultRecord> open;
  Duration last = Duration::min();
  for (const judge::FaultRecord& fault : history.faults) {
    last = std::max(last, fault.t);
    fault.on ? void(open[fault.line] = fault) : void(open.erase(fault.line));
  }
  for (auto& [line, fault] : open) {
    fault.t = last;
    fault.on = false;
    history.faults.push_back(fault);
  }
}

void merge_life(const Seat& seat, size_t number, Duration time_zero, std::ostream& out) {
  const Seat::Life& life = seat.lives[number - 1];
  if (!exists(seat.folder(number))) return;
  if (!life.clock.known()) throw std::runtime_error(seat.share.name() + " never showed its clock");
  const auto merged = for_each_record_file(seat.folder(number), [&](judge::History& history) {
    if (life.lost) lift_open_faults(history);
    retime(history, [&](Duration t) { return life.clock.to_ours(t) - time_zero; });
    judge::write_history(history, out);
  });
  if (!merged) throw std::runtime_error(merged.error());
  remove_all(seat.folder(number));
}

// Two records are out of place by at most the errors of their two clocks.
Duration skew_between(const Seats& seats, Duration from, Duration until) {
  std::vector<Duration> errors(2);
  for (const Seat& seat : seats) {
    for (const Seat::Life& life : seat.lives) {
      if (!life.clock.known() || life.began > until || life.lost.value_or(until) < from) continue;
      errors.push_back(life.clock.error(std::max(from, life.began), until));
    }
  }
  std::ranges::sort(errors, std::greater());
  return errors[0] + errors[1];
}

}  // namespace

std::filesystem::path Seat::folder(size_t life) const {
  return std::filesystem::path(kRecordFolder) / fmt::format("{}, life {}", share.name(), life);
}

void merge_seats(const Seats& seats, Duration time_zero, Duration end, std::ostream& out) {
  Duration first_host = time_zero;
  for (const Seat& seat : seats) {
    for (size_t life = 1; life <= seat.lives.size(); ++life) merge_life(seat, life, time_zero, out);
    if (!seat.share.disk) first_host = std::min(first_host, seat.lives.front().began);
  }
  for (Duration t = std::chrono::floor<std::chrono::seconds>(first_host - time_zero);
       time_zero + t < end; t += 1s) {
    const Duration bound = skew_between(seats, time_zero + t, time_zero + t + 1s);
    out << to_json(judge::SkewRecord{t, bound}) << '\n';
  }
}

}  // namespace tenure::lab
