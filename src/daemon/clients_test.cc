#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "daemon/holders/peer.h"
#include "daemon/holders/storage_ports.h"
#include "platform/io_rings.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

TEST(Turns, AUserWithManyJobsDoesNotHoldUpAnother) {
  EventLoop loop("test");
  Turns turns(loop.io());
  std::string order;
  for (const char job : std::string("abcd")) turns.add([&, job] { order += job; }, 1000);
  for (const char job : std::string("XY")) turns.add([&, job] { order += job; }, 2000);
  loop.run_until([&] { return order.size() == 6; });
  EXPECT_EQ(order, "aXbYcd");
}

TEST(IoRings, AWorkerIsAwaitedIfItHasARingOrMayBeAboutTo) {
  using enum io_rings::Worker;
  const auto of = [](const std::string& name_and_state, const char* release = "6.12.0-amd64") {
    return io_rings::classify("323 " + name_and_state + " 2 0 0 0 -1", release);
  };
  EXPECT_EQ(of("(kworker/u8:4+iou_exit) S"), kTearingDown);
  EXPECT_EQ(of("(kworker/u8:4+events_unbound) D", "6.1.0-9-amd64"), kTearingDown);
  EXPECT_EQ(of("(kworker/u8:4+events_unbound) D"), kOther);
  EXPECT_EQ(of("(kworker/u8:4+flush-7:0) D"), kOther);
  EXPECT_EQ(of("(kworker/u8:4-iou_exit) I"), kOther);
  EXPECT_EQ(of("(kworker/u8:4-kcryptd+x) R"), kTakingWork);
  EXPECT_EQ(of("(kworker/u8:4) R"), kTakingWork);
  EXPECT_EQ(of("(kworker/3:1-events) R"), kOther);
  EXPECT_EQ(io_rings::classify("", "6.1"), kOther);
}

TEST(HolderId, IsReadBackAndNothingElseIs) {
  const HolderId id{123, 456, 1000, 1ULL << 40, 1ULL << 41};
  EXPECT_EQ(HolderId::parse(id.to_string()), id);
  for (const char* text : {"", "1 2 3 4", "1 2 3 4 5 6", "0 2 3 4 5", "-1 2 3 4 5", "1 2 x 4 5"})
    EXPECT_EQ(HolderId::parse(text), std::nullopt) << text;
}

TEST(Peers, DoNotTakeALaterProcessWithTheSameNumberForTheHolder) {
  EventLoop loop("test");
  Turns turns(loop.io());
  Users users({});
  Peers peers(loop, turns, users);
  const auto self = peers.of_process(getpid());
  HolderId earlier = (*self)->id();
  earlier.seen = procfs::started(getpid()).value() - 1;
  const auto same = peers.adopt((*self)->id());
  const auto other = peers.adopt(earlier);

  bool exited = false;
  (*other)->on_exit([&] { exited = true; });
  loop.run_until([&] { return exited; });
  EXPECT_FALSE((*other)->same_process(**self));
  EXPECT_TRUE((*same)->same_process(**self));
}

// A session that takes over from an absent one asks again, at any point of the first search.
TEST(Peers, MayEachHaveConnectedToALockDiskThatIsBehindAUnixSocket) {
  EventLoop loop("test");
  Turns turns(loop.io());
  Users users({});
  Peers peers(loop, turns, users);
  peers.demand_a_record_of_forks();
  const auto self = peers.of_process(getpid());
  EXPECT_FALSE((*self)->has_connected_to_storage());
  note_ports_of_servers({"nbd+unix:///?socket=/run/array"});
  EXPECT_TRUE((*self)->has_connected_to_storage());
}

TEST(Peers, ASecondSearchForSurvivorsDoesNotEndTheFirst) {
  const pid_t survivor = fork();
  if (survivor == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    _exit(wire::mark_this_process() ? raise(SIGSTOP) : 1);
  }
  ASSERT_EQ(waitpid(survivor, nullptr, WUNTRACED), survivor);
  const wire::Mark mark = wire::read_mark(survivor).value().value();

  EventLoop loop("test");
  Turns turns(loop.io());
  Users users({});
  Peers peers(loop, turns, users);
  constexpr pid_t kNobody = std::numeric_limits<pid_t>::max();
  const auto holder = peers.adopt({kNobody, 0, 0, mark.low, mark.high});
  const auto childless = peers.adopt({kNobody, 0, 0, mark.high + 1, mark.high + 2});
  bool gone = false;
  bool searched = false;
  (*holder)->on_all_gone([&] { gone = true; });
  (*childless)->on_all_gone([&] { searched = true; });
  std::function<void()> ask_again = [&] {
    (*holder)->on_all_gone([&] { gone = true; });
    turns.add(ask_again);
  };
  turns.add(ask_again);
  loop.run_until([&] { return searched; });

  EXPECT_FALSE(gone);
  kill(survivor, SIGKILL);
  waitpid(survivor, nullptr, 0);
}

// A release or a status that is open at the daemon's end outlasts the server.
TEST(Users, AreNotTouchedByAShareThatOutlivesThem) {
  const Users::Amounts whole{8, 8, 8, 8};
  const uid_t stranger = geteuid() + 1;
  std::optional<Users> users(whole);
  std::optional<Charge> charge(std::in_place, User(*users, stranger), Users::kLeases, 4);
  users.emplace(whole);
  charge.reset();
  EXPECT_FALSE(User(*users, stranger).check_room(Users::kLeases, 5));
}

}  // namespace
}  // namespace tenure
