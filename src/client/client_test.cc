#include "tenure/client.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "platform/file_descriptor.h"
#include "tenure/guard.h"
#include "wire/codec.h"

namespace tenure {
namespace {

using testing::ElementsAre;

constexpr uint64_t kHour = 3'600'000'000;

// The test plays the daemon, while other threads block in the client.
class ClientTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string path = fmt::format("{}tenure-{}.sock", testing::TempDir(), getpid());
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(address.sun_path, sizeof address.sun_path - 1);
    const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
    if (!listener) FAIL();
    ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    listen(listener.get(), 1);
    client = std::move(Client::connect(path).value());
    daemon.reset(accept(listener.get(), nullptr, nullptr));
    unlink(path.c_str());
    expect<wire::Hello>();
  }

  template <typename Message>
  Message expect() {
    for (;;) {
      if (auto request = input.next().value()) return std::get<Message>(*request);
      std::array<char, 4096> bytes;
      const ssize_t count = read(daemon.get(), bytes.data(), bytes.size());
      if (count <= 0) throw std::runtime_error("the client hung up");
      input.feed({bytes.data(), static_cast<size_t>(count)});
    }
  }

  void answer(const wire::Reply& reply) {
    std::string bytes;
    wire::encode(reply, bytes);
    EXPECT_EQ(write(daemon.get(), bytes.data(), bytes.size()), bytes.size());
  }

  // Returns once the client has taken in all that was sent before.
  void sync() {
    auto left = std::async(std::launch::async, [&] { return client->time_left(); });
    answer(wire::Confirmed{expect<wire::Confirm>().id, kHour});
    EXPECT_TRUE(left.get());
  }

  FileDescriptor daemon;
  std::optional<Client> client;
  wire::Decoder<wire::Request> input;
};

TEST_F(ClientTest, EachThreadGetsItsOwnAnswerInAnyOrder) {
  constexpr uint64_t kThreads = 8;
  constexpr int kRounds = 100;
  std::vector<std::jthread> threads;
  for (uint64_t number = 1; number <= kThreads; ++number) {
    threads.emplace_back([this, number] {
      for (int round = 0; round < kRounds; ++round)
        EXPECT_EQ(client->acquire({std::to_string(number)}).value_or(0), number);
    });
  }
  for (int round = 0; round < kRounds; ++round) {
    std::vector<wire::Acquire> open;
    while (open.size() < kThreads) open.push_back(expect<wire::Acquire>());
    for (; !open.empty(); open.pop_back())
      answer(wire::Decisions{open.back().id, kHour, {{0, std::stoul(open.back().leases[0].name)}}});
  }
}

TEST_F(ClientTest, ACancelledCallKeepsWhatItHeardOfAndDisownsTheRest) {
  Canceller canceller;
  auto call = std::async(std::launch::async, [&] {
    return client->acquire_each({{"late"}, {"early"}}, kWaitForever, &canceller);
  });
  const wire::Id id = expect<wire::Acquire>().id;
  answer(wire::Decisions{id, kHour, {{1, 7}}});
  sync();
  canceller.cancel();

  const Grants grants = call.get();
  EXPECT_THAT(grants.generations, ElementsAre(0, 7));
  EXPECT_EQ(grants.at(0).error().code, ErrorCode::kCancelled);
  const auto abandon = expect<wire::Abandon>();
  EXPECT_EQ(abandon.id, id);
  EXPECT_THAT(abandon.decided, ElementsAre(1));

  answer(wire::Decisions{id, kHour, {{0, 8}}});
  // With no call open, the library itself makes sure that the daemon has read the Abandon.
  answer(wire::Confirmed{expect<wire::Confirm>().id, kHour});
  sync();
  EXPECT_EQ(client->release({"late"}).error().code, ErrorCode::kRefused);
}

TEST_F(ClientTest, ASilentDaemonCannotKeepALossFromTheHolder) {
  auto grant = std::async(std::launch::async, [&] { return client->acquire({"vm"}); });
  answer(wire::Decisions{expect<wire::Acquire>().id, kHour, {{0, 7}}});
  ASSERT_TRUE(grant.get());
  EXPECT_EQ(client->await_loss(kDefaultNotice, kNoWait).error().code, ErrorCode::kTimeout);

  const auto notice = std::chrono::microseconds(kHour) - std::chrono::seconds(2);
  const Loss loss = client->await_loss(notice).value();
  EXPECT_THAT(loss.leases, ElementsAre("vm"));
  EXPECT_LE(loss.time_left, notice);
}

// Otherwise a daemon that crashes leaves the client with the expiry of an older renewal.
TEST_F(ClientTest, AWaitForALossKeepsAskingHoweverMuchTimeIsLeft) {
  auto grant = std::async(std::launch::async, [&] { return client->acquire({"vm"}); });
  answer(wire::Decisions{expect<wire::Acquire>().id, kHour, {{0, 7}}});
  ASSERT_TRUE(grant.get());
  auto loss = std::async(std::launch::async, [&] {
    return client->await_loss(kDefaultNotice, std::chrono::seconds(15));
  });
  answer(wire::Confirmed{expect<wire::Confirm>().id, kHour});
  pollfd asks_again{daemon.get(), POLLIN, 0};
  EXPECT_EQ(poll(&asks_again, 1, 10'000), 1);
  answer(wire::Confirmed{expect<wire::Confirm>().id, 0});
  EXPECT_THAT(loss.get().value().leases, ElementsAre("vm"));
}

TEST_F(ClientTest, AGoodbyeWakesEveryWaiter) {
  auto leader = std::async(std::launch::async, [&] { return client->watch("boss", {}); });
  expect<wire::Watch>();
  auto term = std::async(std::launch::async, [&] { return client->campaign("boss"); });
  expect<wire::Acquire>();
  answer(wire::Goodbye{"enough"});
  EXPECT_EQ(leader.get().error().code, ErrorCode::kDisconnected);
  EXPECT_EQ(term.get().error().code, ErrorCode::kDisconnected);
}

TEST_F(ClientTest, ALeaderWaitsForEveryDiskUnlessItNamesSome) {
  const auto disks_sent = [&](auto campaign) {
    auto term = std::async(std::launch::async, campaign);
    const auto request = expect<wire::Acquire>();
    answer(wire::Done{request.id, Error{ErrorCode::kBusy}});
    return request.leases.at(0).image_disks;
  };
  EXPECT_FALSE(disks_sent([&] { return client->campaign("boss", "here"); }));
  EXPECT_FALSE(disks_sent([&] { return client->campaign({.name = "boss"}); }));
  EXPECT_THAT(
      disks_sent([&] { return client->campaign({.name = "boss", .image_disks = {2}}); }).value(),
      ElementsAre(2));
  EXPECT_THAT(disks_sent([&] { return client->campaign({"boss", ImageDisks::none()}); }).value(),
              ElementsAre());
  EXPECT_EQ(client->campaign({.name = "boss", .shared = true}).error().code, ErrorCode::kRefused);
}

TEST(ImageDisks, ANumberIsADiskAndNeverALength) {
  const auto disks_of = [](const LeaseRequest& lease) { return lease.image_disks.value(); };
  EXPECT_THAT(disks_of({.name = "vm", .image_disks{1}}), ElementsAre(1));
  EXPECT_THAT(disks_of({.name = "vm", .image_disks = {0}}), ElementsAre(0));
  EXPECT_THAT(disks_of({.name = "vm", .image_disks = {2, 1}}), ElementsAre(2, 1));
  EXPECT_THAT(disks_of({.name = "vm", .image_disks = {{1}}}), ElementsAre(1));
  EXPECT_THAT(disks_of({.name = "vm", .image_disks = {{2, 1}}}), ElementsAre(2, 1));
  EXPECT_FALSE((LeaseRequest{.name = "vm", .image_disks = {}}.image_disks));
  static_assert(!std::constructible_from<ImageDisks, int>);
  static_assert(
      ![]<typename Disks = ImageDisks>() { return requires(Disks disks) { disks.emplace(1); }; }());
}

TEST(ImageDisks, ComparesAsAnOptionalVectorDoes) {
  const ImageDisks one{1};
  EXPECT_TRUE(one == ImageDisks{1} && one != ImageDisks() && ImageDisks() != ImageDisks::none());
  EXPECT_TRUE(one == std::vector<uint32_t>{1} && ImageDisks() == std::nullopt);
  EXPECT_TRUE(std::optional<std::vector<uint32_t>>() == ImageDisks());
}

TEST_F(ClientTest, AThreadThatClosesLateSparesAnotherThreadsOffer) {
  const std::jthread daemon_thread([&] {
    for (const uint64_t generation : {5, 9}) {
      answer(wire::Decisions{expect<wire::Acquire>().id, kHour, {{0, generation}}});
      answer(wire::Done{expect<wire::Offer>().id});
    }
    const auto late = expect<wire::Release>();
    EXPECT_THAT(late.offers, ElementsAre());
    answer(wire::Done{late.id});
  });
  const auto take_and_offer = [&] {
    EXPECT_TRUE(client->acquire({"vm"}) && client->offer({"vm"}));
  };
  take_and_offer();
  std::thread(take_and_offer).join();
  EXPECT_TRUE(client->close_offers({"vm"}));
  EXPECT_EQ(client->release({"vm"}, {5}).error().code, ErrorCode::kRefused);
}

TEST_F(ClientTest, AsksAgainForALeaderWhileAClaimIsUndecided) {
  auto leader = std::async(std::launch::async, [&] { return client->leader("boss"); });
  const LeaseHolder host{.host_name = "alpha", .generation = 7};
  for (const Status::Lease& lease :
       {Status::Lease{.name = "boss", .claimants = {host}}, Status::Lease{"boss", host}})
    answer(wire::StatusReply{expect<wire::AskStatus>().id, Status{.leases = {lease}}});
  EXPECT_EQ(leader.get().value().value().generation, 7);
}

// A604.
TEST_F(ClientTest, ACancelledThreadGivesUpWhatItHasNotHeardOf) {
  // This runs in the wait, beside its ppoll. TSan sees no lock that a thread takes after it has
  // been cancelled inside that call.
  std::atomic<bool> is_due = false;
  const Canceller cancels_the_thread([&] {
    if (is_due) pthread_cancel(pthread_self());
    pthread_testcancel();
    return false;
  });
  std::jthread thread(
      [&] { client->acquire_each({{"early"}, {"late"}}, kWaitForever, &cancels_the_thread); });
  const wire::Id id = expect<wire::Acquire>().id;
  answer(wire::Decisions{id, kHour, {{0, 7}}});
  sync();
  is_due = true;
  thread.join();
  EXPECT_EQ(expect<wire::Abandon>().id, id);
  const auto release = expect<wire::Release>();
  EXPECT_THAT(release.leases, ElementsAre("early"));
  daemon.reset();
}

TEST_F(ClientTest, ACancelledThreadEndsOnlyAfterItsGuard) {
  uint64_t generation = 0;
  bool went_on = false;
  std::jthread thread([&] {
    generation = client->acquire({"vm"}).value_or(0);
    pthread_cancel(pthread_self());
    {
      const Guard guard(*client, "vm", generation);
    }
    pthread_testcancel();
    went_on = true;
  });
  answer(wire::Decisions{expect<wire::Acquire>().id, kHour, {{0, 7}}});
  answer(wire::Done{expect<wire::Release>().id});
  thread.join();
  EXPECT_EQ(generation, 7);
  EXPECT_FALSE(went_on);
}

}  // namespace
}  // namespace tenure
