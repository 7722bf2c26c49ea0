// Adding disks, with the run killed after each of its writes in turn.

#include <gtest/gtest.h>

#include <deque>

#include "base/test_env.h"
#include "protocol/admin/format.h"
#include "protocol/admin/maintain.h"

namespace tenure {
namespace {

constexpr int kUnlimited = 1 << 30;

// It keeps the writes themselves, so that a copy of it is cheap.
struct MemoryDisk final : Disk {
  MemoryDisk(Scheduler& scheduler, int& writes_left, std::vector<Extent> written)
      : scheduler(scheduler), writes_left(writes_left), written(std::move(written)) {}

  Bytes contents(Range range) const {
    Bytes bytes(range.count * kSectorBytes);
    for (const auto& [start, data] : written) {
      const SectorNo first = std::max(start, range.first);
      const SectorNo end = std::min(start + data->size() / kSectorBytes, range.end());
      if (first >= end) continue;
      std::copy_n(&(*data)[(first - start) * kSectorBytes], (end - first) * kSectorBytes,
                  &bytes[(first - range.first) * kSectorBytes]);
    }
    return bytes;
  }
  Label label() const { return decode_headers(contents(Layout::kHeaders)); }

  void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) override {
    const Buffer data = std::make_shared<const Bytes>(contents({first, count}));
    tasks.spawn(later([=] { done(data); }));
  }
  void write(SectorNo first, Buffer data, std::function<void(Result<>)> done) override {
    if (!Layout::scratch().contains(first)) {
      written.push_back({first, data});
      --writes_left;
    }
    tasks.spawn(
        later([done, lives = writes_left > 0] { done(lives ? Result<>() : failure("killed")); }));
  }
  Task<> later(std::function<void()> answer) {
    co_await scheduler.sleep(1ms);
    answer();
  }
  void abort() override {}
  uint64_t connection() const override { return 1; }
  void on_connection_change(std::function<void()> /*listener*/) override {}
  SectorNo size() const override { return 1 << 14; }
  std::string address() const override { return "memory"; }
  std::string connection_error() const override { return ""; }

  Scheduler& scheduler;
  int& writes_left;
  std::vector<Extent> written;
  Tasks tasks;
};

// Disks by number: a cluster's, and then blank ones.
class Shelf {
 public:
  static constexpr size_t kDisks = 9;

  explicit Shelf(size_t formatted) {
    while (disks.size() < kDisks)
      disks.emplace_back(env_.scheduler(), writes_left_, std::vector<Extent>());
    const FormatOptions options{
        .timers = *Timers::custom(500ms, 12s), .hosts = 1, .will_sectors = 32};
    EXPECT_TRUE(complete(format_disks(env_.scheduler(), first(formatted), options)));
  }
  Shelf(const Shelf& other) {
    for (const MemoryDisk& disk : other.disks)
      disks.emplace_back(env_.scheduler(), writes_left_, disk.written);
    // Otherwise it would draw the other's cluster IDs again.
    for (int skipped = 0; skipped < 100'000; ++skipped) env_.random();
  }

  std::vector<Disk*> first(size_t count) {
    std::vector<Disk*> list(count);
    for (size_t place = 0; place < count; ++place) list[place] = &disks[place];
    return list;
  }
  Chore<Maintained> run(std::vector<Disk*> list, MaintenanceOptions options,
                        int writes = kUnlimited) {
    writes_left_ = writes;
    options.date_is_right = true;  // A TestEnv has no date.
    return complete(maintain(env_.scheduler(), std::move(list), std::move(options)));
  }

  // How many clusters hosts could join.
  size_t open_clusters() const {
    std::map<ClusterId, size_t> open;
    return std::ranges::count_if(disks, [&](const MemoryDisk& disk) {
      const Label label = disk.label();
      return label.kind == Label::Kind::kTenure && label.state == Label::State::kOpen &&
             ++open[label.cluster.id] == majority_of(label.cluster.disks);
    });
  }

 private:
  template <typename T>
  T complete(Task<T> task) {
    std::optional<T> result;
    const auto await = [&]() -> Task<> { result = co_await task; };
    Tasks tasks;
    tasks.spawn(await());
    env_.run_for(1h);
    return result.value();
  }

  TestEnv env_;
  int writes_left_ = kUnlimited;

 public:
  std::deque<MemoryDisk> disks;
};

class AddingDisks : public testing::TestWithParam<std::pair<size_t, size_t>> {
 protected:
  // For each set of the old disks, one sector of a will that just those have.
  static Extent mark_of(const Cluster& cluster, uint8_t set) {
    return {cluster.layout.will(1).first + set, std::make_shared<const Bytes>(kSectorBytes, set)};
  }

  void SetUp() override {
    for (uint8_t set = 1; set < 1U << from; ++set) {
      for (const size_t place : places_in(set))
        start.disks[place].written.push_back(mark_of(old, set));
    }
  }

  void expect_grown(const Shelf& shelf) const {
    for (size_t place = 0; place < to; ++place) {
      const Label label = shelf.disks[place].label();
      EXPECT_EQ(std::tuple(label.cluster.disks, label.place, label.state),
                std::tuple(to, place, Label::State::kOpen));
      EXPECT_GT(label.cluster.floor, old.floor);
    }
    for (uint8_t set = 1; set < 1U << from; ++set) {
      const Extent mark = mark_of(old, set);
      const size_t copies = std::ranges::count_if(shelf.disks, [&](const MemoryDisk& disk) {
        return disk.contents({mark.first}) == *mark.data;
      });
      EXPECT_EQ(copies >= majority_of(to), DiskSet(set).count() >= majority_of(from))
          << DiskSet(set);
    }
  }

  // An operator tries to finish with the new disks, and to go back to the old ones that this
  // leaves.
  void expect_no_split(const Shelf& interrupted) const {
    const DiskSet last_old = from == 1 ? 0b1 : 0b110;
    for (const bool goes_back_first : {false, true}) {
      Shelf shelf(interrupted);
      for (const bool goes_back : {goes_back_first, !goes_back_first}) {
        std::ignore = goes_back
                          ? shelf.run(shelf.first(from), {.without = from == 1 ? 0 : 1})
                          : shelf.run(shelf.first(to), {.add_disks = true, .without = last_old});
      }
      EXPECT_LE(shelf.open_clusters(), 1);
    }
  }

  const size_t from = GetParam().first;
  const size_t to = GetParam().second;
  Shelf start{from};
  const Cluster old = start.disks[0].label().cluster;
};

TEST_P(AddingDisks, CanBeKilledAfterAnyWriteAndNeverSplitsTheCluster) {
  int writes = 0;
  for (bool finished = false; !finished && !HasFailure();) {
    SCOPED_TRACE(++writes);
    Shelf shelf(start);
    finished = shelf.run(shelf.first(to), {.add_disks = true}, writes).has_value();
    expect_no_split(shelf);
    const Chore<Maintained> again = shelf.run(shelf.first(to), {.add_disks = true});
    ASSERT_TRUE(again) << again.error().reason;
    expect_grown(shelf);
  }
  EXPECT_GT(writes, 5 * to);
}

TEST_P(AddingDisks, RefusesTheDisksOfAnAttemptThatWasGivenUp) {
  // It announces itself on each old disk, and labels each new one.
  ASSERT_FALSE(start.run(start.first(to), {.add_disks = true}, to));
  ASSERT_EQ(start.disks[to - 1].label().state, Label::State::kSealed);
  std::vector<Disk*> others = start.first(from);
  while (others.size() < to) others.push_back(&start.disks[to + others.size() - from]);
  ASSERT_TRUE(start.run(others, {.add_disks = true}));

  const Chore<Maintained> mixed = start.run(start.first(to), {.add_disks = true});
  ASSERT_FALSE(mixed);
  EXPECT_EQ(mixed.error().kind, Setback::kRefused);
}

INSTANTIATE_TEST_SUITE_P(, AddingDisks,
                         testing::Values(std::pair(1, 3), std::pair(1, 5), std::pair(3, 5)));

}  // namespace
}  // namespace tenure
