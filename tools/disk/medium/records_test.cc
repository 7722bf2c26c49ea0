#include "disk/medium/records.h"

#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/test_folder.h"

namespace tenure::disk {
namespace {

TEST(Records, NoRecordSpansTwoPagesAndSeqRises) {
  const TempFolder folder;
  for (size_t length = 1; length <= kMaxLeaseNameBytes; ++length) {
    Records records(folder / "records", 0);
    for (const char c : {'a', '\1'}) records.image_write({std::string(length, c), length});
  }
  std::ifstream file(folder / "records");
  size_t offset = 0;
  size_t count = 0;
  uint64_t seq = 0;
  for (std::string line; std::getline(file, line); offset += line.size() + 1, ++count) {
    EXPECT_EQ((offset + line.find('{')) / 4096, (offset + line.size()) / 4096);
    const uint64_t next = nlohmann::json::parse(line)["seq"];
    EXPECT_LT(std::exchange(seq, next), next);
  }
  EXPECT_EQ(count, 2 * kMaxLeaseNameBytes);
}

}  // namespace
}  // namespace tenure::disk
