#include "lab/records.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "base/test_folder.h"

namespace tenure::lab {
namespace {

class Records : public testing::Test {
 protected:
  judge::History merged(Duration time_zero) {
    std::ostringstream out;
    EXPECT_TRUE(merge_records(folder.path(), time_zero, out));
    return judge::parse_history(out.str()).value();
  }

  TempFolder folder;
};

TEST_F(Records, CountFromTimeZeroToTheMicrosecond) {
  constexpr Duration kZero = 9'876'543'210'987us;
  RecordFile(folder / "a").write(judge::JoinedRecord{.t = kZero - 1us, .boot = 1, .host_id = 1});
  RecordFile(folder / "b")
      .write(judge::ResultRecord{
          .t = kZero + 7us, .asked = kZero + 3us, .boot = 1, .lease = "a\n\"b"});

  const judge::History history = merged(kZero);
  EXPECT_EQ(history.joins.at(0).t, -1us);
  EXPECT_EQ(history.results.at(0).t, 7us);
  EXPECT_EQ(history.results.at(0).asked, 3us);
  EXPECT_EQ(history.results.at(0).lease, "a\n\"b");
}

TEST_F(Records, ALineThatAKillCutShortIsLeftOut) {
  RecordFile(folder / "a").write(judge::DownRecord{.boot = 1});
  std::ofstream(folder / "a", std::ios::app) << R"({"ev":"down","t)";
  std::ofstream(folder / "b") << R"({"ev")";

  EXPECT_EQ(merged(0s).downs.size(), 1);
}

TEST_F(Records, WhatFollowsAHoleThatAPowerLossLeftIsLeftOut) {
  RecordFile(folder / "a").write(judge::DownRecord{.boot = 1});
  std::ofstream(folder / "a", std::ios::app) << R"({"ev)" << std::string(4096, '\0') << "1}\n";

  EXPECT_EQ(merged(0s).downs.size(), 1);
}

TEST_F(Records, AnyOtherDamageIsAnError) {
  std::ofstream(folder / "a") << "{\"ev\"\n";
  std::ostringstream out;
  EXPECT_FALSE(merge_records(folder.path(), 0s, out));
}

}  // namespace
}  // namespace tenure::lab
