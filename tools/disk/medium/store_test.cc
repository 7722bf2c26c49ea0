#include "disk/medium/store.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <memory>
#include <thread>
#include <vector>

#include "base/test_folder.h"
#include "disk/nbd/big_endian.h"
#include "disk/pipeline/dice.h"
#include "protocol/disk.h"

namespace tenure::disk {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr uint64_t kSectors = 4099;  // Ends within a block.
constexpr uint64_t kSize = kSectors * kSectorBytes;

Bytes read(Store& store, uint64_t offset = 0, uint64_t length = kSize) {
  Bytes bytes(length, 0xee);
  store.read(offset, bytes);
  return bytes;
}

TEST(Store, MatchesPlainMemoryThroughReopeningAndSnapshots) {
  const TempFolder folder;
  auto store = std::make_unique<Store>(folder / "disk", kSize);
  Bytes model(kSize);
  Dice dice(1);
  for (int step = 1; step <= 300; ++step) {
    const uint64_t first = dice.up_to(kSectors - 1);
    const uint64_t count = 1 + dice.up_to(std::min<uint64_t>(kSectors - 1 - first, step));
    const Bytes data(count * kSectorBytes, dice.up_to(2));
    store->write(first * kSectorBytes, data);
    std::ranges::copy(data, &model[first * kSectorBytes]);
    if (step % 30 == 0) {
      ASSERT_TRUE(store->snapshot(folder / "copy", false));
      store->invert_sector(first);
      store.reset();
      ASSERT_TRUE(restore(folder / "copy", folder / "disk", kSize, false));
      store = std::make_unique<Store>(folder / "disk", 0);
    }
    ASSERT_TRUE(read(*store) == model) << "step " << step;
  }
}

TEST(Store, SectorsStayWholeAndSnapshotsAreOneInstantWhileAThreadWrites) {
  const TempFolder folder;
  Store store(folder / "disk", kSize);
  const std::jthread writer([&](std::stop_token stop) {
    for (uint8_t round = 1; !stop.stop_requested(); ++round) {
      store.write(0, Bytes(kSize, round));
    }
  });
  const auto changes = [](const Bytes& bytes) {
    int count = 0;
    for (size_t i = 1; i < bytes.size(); ++i) {
      if (bytes[i] == bytes[i - 1]) continue;
      EXPECT_EQ(i % kSectorBytes, 0);
      ++count;
    }
    return count;
  };
  for (int i = 0; i < 30; ++i) {
    changes(read(store));
    ASSERT_TRUE(store.snapshot(folder / "copy", false));
    Store copy(folder / "copy", 0);
    EXPECT_LE(changes(read(copy)), 1);
  }
}

TEST(Store, ASnapshotMissesWritesThatOvertakeItsSweep) {
  constexpr uint64_t kLast = uint64_t{8} << 30;
  const TempFolder folder;
  Store store(folder / "disk", kLast + kSectorBytes);
  const std::jthread writer([&](std::stop_token stop) {
    Bytes sector(kSectorBytes);
    for (uint64_t round = 1; !stop.stop_requested(); ++round) {
      store_big_endian(sector.data(), round);
      store.write(0, sector);
      store.write(kLast, sector);
    }
  });
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(store.snapshot(folder / "copy", false));
    Store copy(folder / "copy", 0);
    const auto round_at = [&](uint64_t offset) {
      return load_big_endian<uint64_t>(read(copy, offset, kSectorBytes).data());
    };
    EXPECT_THAT(round_at(0) - round_at(kLast), testing::AnyOf(0, 1));
  }
}

}  // namespace
}  // namespace tenure::disk
