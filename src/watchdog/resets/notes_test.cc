#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "platform/file_descriptor.h"
#include "platform/small_files.h"
#include "platform/test_support.h"
#include "watchdog/resets/witness.h"

namespace tenure {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class ResetNotes : public LoopTest {
 protected:
  Notes boot(const std::string& id) const { return Notes(path("state"), id); }
  void note(const std::string& id, const ResetNote& feeder, const ResetNote& daemon,
            std::time_t when = 60) {
    ASSERT_TRUE(boot(id).write(Author::kFeeder, feeder, when));
    ASSERT_TRUE(boot(id).write(Author::kDaemon, daemon, when));
  }
  std::string why(const ResetNote& feeder, const ResetNote& daemon) {
    note("old", feeder, daemon);
    return boot("new").last_reset().value_or(Reset{"no reset"}).sentence;
  }
};

TEST_F(ResetNotes, TellEachCauseApart) {
  EXPECT_EQ(why({}, {Cause::kDisks}), "no reset");
  EXPECT_EQ(why({Cause::kNoRenewal}, {Cause::kDisks, "disk 0 is gone"}),
            "this host was reset after 1970-01-01 00:01:00 UTC, because tenured could not renew on "
            "a majority of the disks (disk 0 is gone)");
  EXPECT_THAT(why({Cause::kNoRenewal}, {}), HasSubstr("frozen"));
  EXPECT_THAT(why({Cause::kDaemonGone}, {}), HasSubstr("tenured died"));
  EXPECT_THAT(why({Cause::kArmed}, {Cause::kFeederGone}), HasSubstr("tenure-watchdog died"));
  EXPECT_THAT(why({Cause::kDeviceFailed, "cannot feed"}, {}), EndsWith("cannot feed"));
  EXPECT_THAT(why({Cause::kSuspended}, {Cause::kDisks}), HasSubstr("suspend"));
  EXPECT_THAT(why({Cause::kArmed}, {}), HasSubstr("lost power"));
}

TEST_F(ResetNotes, ThisBootIsNoResetAndACleanOneHidesNone) {
  note("first", {Cause::kDaemonGone}, {}, 60);
  EXPECT_FALSE(boot("first").last_reset());
  EXPECT_TRUE(boot("second").last_reset().value().last_boot);
  note("second", {}, {}, 120);
  EXPECT_FALSE(boot("third").last_reset().value().last_boot);
}

TEST_F(ResetNotes, AnyDetailStaysOneLineOfWholeCharacters) {
  EXPECT_THAT(why({Cause::kDeviceFailed, "a\nb{}"}, {}), EndsWith("a\\x0ab{}"));
  for (std::string detail : {"", "x"}) {
    for (int i = 0; i < 600; ++i) detail += "é";
    EXPECT_THAT(why({Cause::kDeviceFailed, detail}, {}), EndsWith("éé"));
  }
}

TEST_F(ResetNotes, DamagedOnesAreIgnoredAndOldOnesRemoved) {
  for (int i = 0; i < 40; ++i)
    note(std::to_string(i), {Cause::kTest, std::to_string(i)}, {}, i + 1);
  std::ofstream(path("state/boots/a.feeder")) << "9000000000000000000 armed\n";
  std::ofstream(path("state/boots/b.feeder")) << std::string(4096, '\0');
  boot("new").prune();
  EXPECT_EQ(entries_of(path("state/boots")).size(), 2 * Notes::kMostBoots);
  EXPECT_THAT(boot("new").last_reset().value().sentence, EndsWith(": 39"));
}

// Opening a FIFO that has no reader blocks, as a write to a dead disk does.
TEST_F(ResetNotes, AStalledLocalDiskStopsNothingAndTheLatestNoteFollows) {
  const std::string file = path("state/boots/old.feeder");
  std::filesystem::create_directories(path("state/boots"));
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  ResetNote note{Cause::kArmed};
  int looks = 0;
  Witness witness(loop_, boot("old"), Author::kFeeder, [&] { return ++looks, note; });
  ASSERT_TRUE(eventually([&] { return looks > 0; }));
  note = {Cause::kDaemonGone};
  witness.settle();
  EXPECT_EQ(looks, 1);

  const FileDescriptor reader(open(file.c_str(), O_RDONLY | O_NONBLOCK));
  std::filesystem::remove(file);
  EXPECT_TRUE(eventually([&] {
    return boot("new").last_reset().value_or(Reset()).sentence.find("died") != std::string::npos;
  }));
}

}  // namespace
}  // namespace tenure
