#include "sim/seed/sweep.h"

#include <mutex>
#include <thread>

namespace tenure::sim {
namespace {

thread_local std::optional<uint64_t> in_progress;

void add(Totals& totals, const SeedResult& result) {
  ++totals.seeds;
  if (!result.failures.empty()) ++totals.failed;
  totals.simulated += result.simulated;
  totals.grants += result.grants;
  totals.joins += result.joins;
  totals.resets += result.resets;
  totals.image_writes += result.image_writes;
  for (const std::string& branch : result.reached) ++totals.reached[branch];
}

}  // namespace

Totals sweep(const SweepOptions& options,
             const std::function<void(uint64_t seed, const SeedResult&, const Totals&)>& each) {
  std::mutex mutex;
  Totals totals;
  uint64_t started = 0;
  const auto work = [&] {
    std::unique_lock lock(mutex);
    while (started < options.count && totals.failed < options.most_failures) {
      in_progress = options.from + started++;
      lock.unlock();
      const SeedResult result =
          run_seed(*in_progress, {.luns = options.luns, .only_races = options.only_races});
      lock.lock();
      add(totals, result);
      each(*in_progress, result, totals);
    }
  };
  std::vector<std::jthread> workers(options.jobs);
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();
  return totals;
}

std::optional<uint64_t> seed_in_progress() { return in_progress; }

}  // namespace tenure::sim
