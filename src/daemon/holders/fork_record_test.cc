#include "daemon/holders/fork_record.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <future>

#include "platform/procfs.h"

namespace tenure {
namespace {

class ForkRecords : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "it needs root";
    const auto shared = fork_programs::find_or_start();
    ASSERT_TRUE(shared) << shared.error();
  }

  ForkRecord::Tag new_tag() { return record_.take_tag({getpid(), ++last_seen_}); }

  ForkRecord::Tags tags_of_a_child() {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    const ForkRecord::Tags tags = record_.tags_of(child).value();
    waitpid(child, nullptr, 0);
    return tags;
  }

  EventLoop loop_{"test"};
  ForkRecord record_{loop_};
  uint64_t last_seen_ = procfs::ticks_since_boot();
};

TEST_F(ForkRecords, TagTheChildOfAThreadThatIsOlderThanTheTag) {
  std::promise<void> tagged;
  auto of_child = std::async(std::launch::async, [this, go_on = tagged.get_future()] {
    go_on.wait();
    return tags_of_a_child();
  });
  const ForkRecord::Tag tag = new_tag();
  EXPECT_FALSE(tags_of_a_child().has(tag));
  EXPECT_TRUE(record_.add(getpid(), tag));
  tagged.set_value();

  const ForkRecord::Tags child = of_child.get();
  EXPECT_TRUE(child.has(tag));
  EXPECT_FALSE(child.has_whole(tag));
  EXPECT_FALSE(child.may_have_forked());
  EXPECT_TRUE(record_.tags_of(getpid())->may_have_forked());
  EXPECT_FALSE(record_.tags_of(getppid())->has(tag));
}

TEST_F(ForkRecords, MakeRoomOnlyByDroppingATagThatNoHolderHas) {
  std::vector<ForkRecord::Tag> tags;
  while (tags.size() < fork_programs::Entry().tags.size())
    ASSERT_TRUE(record_.add(getpid(), tags.emplace_back(new_tag())));
  const ForkRecord::Tag further = new_tag();
  EXPECT_FALSE(record_.add(getpid(), further));

  record_.drop_tag(std::exchange(tags[3], further));
  EXPECT_TRUE(record_.add(getpid(), further));
  const ForkRecord::Tags child = tags_of_a_child();
  for (const ForkRecord::Tag tag : tags) EXPECT_TRUE(child.has(tag));
}

}  // namespace
}  // namespace tenure
