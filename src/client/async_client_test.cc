#include "tenure/async_client.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "wire/codec.h"

namespace tenure {
namespace {

using testing::HasSubstr;

constexpr uint64_t kHour = 3'600'000'000;

// The test plays the daemon.
class AsyncClientTest : public testing::Test {
 protected:
  void SetUp() override {
    accept_after([&] { client = std::move(AsyncClient::connect(path).value()); });
    hello = expect<wire::Hello>();
    ASSERT_EQ(hello.version, wire::kVersion);
  }
  void TearDown() override { close(daemon); }

  void accept_after(const std::function<void()>& connect) {
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(address.sun_path, sizeof address.sun_path - 1);
    const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    if (listener < 0) FAIL();
    ASSERT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    listen(listener, 1);
    connect();
    for (pollfd call{listener, POLLIN, 0}; poll(&call, 1, 5) == 0;) client->dispatch();
    close(std::exchange(daemon, accept(listener, nullptr, nullptr)));
    input = {};
    close(listener);
    unlink(path.c_str());
  }

  template <typename Message>
  Message expect() {
    for (;;) {
      if (auto request = input.next().value()) return std::get<Message>(*request);
      if (client) client->dispatch();
      std::array<char, 65536> bytes;
      const ssize_t count = recv(daemon, bytes.data(), bytes.size(), MSG_DONTWAIT);
      if (count <= 0) throw std::runtime_error("the client sent nothing");
      input.feed({bytes.data(), static_cast<size_t>(count)});
    }
  }

  Expected<> answer(const wire::Reply& reply) {
    std::string bytes;
    wire::encode(reply, bytes);
    EXPECT_EQ(write(daemon, bytes.data(), bytes.size()), bytes.size());
    EXPECT_TRUE(readable());
    return client->dispatch();
  }

  bool readable() {
    pollfd event{client->fd(), POLLIN, 0};
    return poll(&event, 1, 0) == 1;
  }

  wire::Id ask(const std::vector<LeaseRequest>& leases) {
    EXPECT_TRUE(client->acquire(leases, kNoWait, [this](std::span<LeaseResult> some) {
      results.insert(results.end(), some.begin(), some.end());
    }));
    return expect<wire::Acquire>().id;
  }

  const std::string path = fmt::format("{}tenure-{}.sock", testing::TempDir(), getpid());
  std::optional<AsyncClient> client;
  wire::Hello hello;
  int daemon = -1;
  wire::Decoder<wire::Request> input;
  std::vector<LeaseResult> results;
};

TEST_F(AsyncClientTest, DeliversEachLeaseAsItIsDecided) {
  const wire::Id id = ask({{"a"}, {"b"}});
  EXPECT_FALSE(readable());
  answer(wire::Decisions{id, kHour, {{1, 7}}});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].name, "b");
  EXPECT_EQ(results[0].generation.value(), 7);

  answer(wire::Decisions{id, kHour, {{0, 0, Error{ErrorCode::kBusy, "held", {{"h", 3, 1, 9}}}}}});
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[1].generation.error().code, ErrorCode::kBusy);
  EXPECT_EQ(results[1].generation.error().holder->generation, 9);
}

TEST_F(AsyncClientTest, ReleasesAnOfferApartFromAHoldingUntilItIsTakenBack) {
  const auto ignore = [](const Expected<>&) {};
  answer(wire::Decisions{ask({{"a"}, {"b"}, {"c"}}), kHour, {{0, 7}, {1, 7}, {2, 7}}});
  EXPECT_FALSE(client->offer({"a", "not held"}, ignore));
  ASSERT_TRUE(client->offer({"a", "b"}, ignore));
  EXPECT_THAT(expect<wire::Offer>().leases, testing::ElementsAre("a", "b"));
  EXPECT_FALSE(client->offer({"a"}, ignore));
  answer(wire::Decisions{ask({{.name = "b", .presents = 7}}), kHour, {{0, 8}}});

  ASSERT_TRUE(client->release({"a", "b", "c"}, Writes::kEnded, ignore));
  const auto release = expect<wire::Release>();
  EXPECT_THAT(release.offers, testing::ElementsAre("a"));
  EXPECT_THAT(release.leases, testing::ElementsAre("b", "c"));
  EXPECT_FALSE(client->release({"a"}, Writes::kEnded, ignore));
}

TEST_F(AsyncClientTest, SaysWhichShareItEnds) {
  const auto ignore = [](const Expected<>&) {};
  ask({{.name = "a", .shared = true}});
  const wire::Id id = ask({{.name = "b", .shared = true}, {.name = "a", .shared = true}});
  answer(wire::Decisions{id, kHour, {{0, 7}, {1, 7}}});
  ASSERT_TRUE(client->offer({"b"}, ignore));
  EXPECT_THAT(expect<wire::Offer>().origins, testing::ElementsAre(wire::Origin{id, 0}));
  ASSERT_TRUE(client->release({"b", "a"}, Writes::kEnded, ignore));
  EXPECT_THAT(expect<wire::Release>().origins, testing::ElementsAre(wire::Origin{id, 1}));
}

TEST_F(AsyncClientTest, AClosedSocketIsNeverSuccess) {
  answer(wire::Decisions{ask({{"a"}, {"b"}}), kHour, {{0, 7}}});
  std::optional<Expected<>> released;
  ASSERT_TRUE(client->release({"a"}, Writes::kEnded, [&](Expected<> done) { released = done; }));
  std::optional<Expected<>> left;
  ASSERT_TRUE(client->leave([&](Expected<> done) { left = done; }));
  shutdown(daemon, SHUT_RDWR);
  for (pollfd event{client->fd(), POLLIN, 0}; !left && poll(&event, 1, 60'000) == 1;)
    ASSERT_TRUE(client->dispatch());
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[1].generation.error().code, ErrorCode::kDisconnected);
  EXPECT_EQ(left.value().error().code, ErrorCode::kDisconnected);
  EXPECT_FALSE(released.has_value());

  // The daemon may have granted "b" as it died.
  accept_after([] {});
  expect<wire::Hello>();
  EXPECT_THAT(expect<wire::Release>().leases, testing::ElementsAre("a"));
  EXPECT_THAT(expect<wire::Abandon>().decided, testing::ElementsAre(0));
  EXPECT_FALSE(answer(wire::Goodbye{"no"}));
  EXPECT_EQ(released.value().error().code, ErrorCode::kDisconnected);
  EXPECT_EQ(client->leave({}).error().code, ErrorCode::kDisconnected);
}

TEST_F(AsyncClientTest, SendsTheNextDaemonWhatIsUnansweredInOrder) {
  answer(wire::Decisions{ask({{"done"}}), kHour, {{0, 7}}});
  const wire::Id id = ask({{"a"}, {"b"}});
  answer(wire::Decisions{id, kHour, {{1, 7}}});
  client->cancel(id);
  ASSERT_TRUE(client->offer({"b"}, [](const Expected<>&) {}));
  accept_after([&] { shutdown(daemon, SHUT_RDWR); });

  const auto again = expect<wire::Hello>();
  EXPECT_EQ(again.token, hello.token);
  EXPECT_NE(again.socket, hello.socket);
  EXPECT_THAT(expect<wire::Acquire>().decided, testing::ElementsAre(1));
  EXPECT_EQ(expect<wire::Cancel>().id, id);
  EXPECT_EQ(expect<wire::Offer>().id, again.resent);
  answer(wire::Decisions{id, kHour, {{0, 8}}});
  EXPECT_EQ(results.back().generation.value(), 8);
}

TEST_F(AsyncClientTest, AReplyWithNoGenerationIsNoGrant) {
  EXPECT_FALSE(answer(wire::Decisions{ask({{"a"}}), kHour, {{0, 0}}}));
  ASSERT_EQ(results.size(), 1);
  EXPECT_FALSE(results[0].generation);
}

TEST_F(AsyncClientTest, PassesOnTheDaemonsGoodbye) {
  EXPECT_THAT(answer(wire::Goodbye{"too many"}).error().message, HasSubstr("too many"));
}

TEST_F(AsyncClientTest, GoesOnWithTheNextDaemonAfterOneThatLeft) {
  const wire::Id heard = ask({{"heard"}});
  const wire::Id unheard = ask({{"unheard"}});
  EXPECT_TRUE(answer(wire::Goodbye{"it has left", heard}));
  ASSERT_EQ(results.size(), 1);
  EXPECT_THAT(results[0].generation.error().message, HasSubstr("it has left"));

  accept_after([&] { shutdown(daemon, SHUT_RDWR); });
  expect<wire::Hello>();
  EXPECT_EQ(expect<wire::Acquire>().id, unheard);
}

// The daemon made the grant before it read the offer, and so has not ended that.
TEST_F(AsyncClientTest, ClosesAnOfferOfAShareThatAGrantOnItsWayEnds) {
  answer(wire::Decisions{ask({{.name = "base", .shared = true}}), kHour, {{0, 7}}});
  const wire::Id arriving = ask({{.name = "base", .presents = 9, .shared = true}});
  ASSERT_TRUE(client->offer({"base"}, [](const Expected<>&) {}));
  expect<wire::Offer>();
  answer(wire::Decisions{arriving, kHour, {{0, 7}}});
  const auto closing = expect<wire::Release>();
  EXPECT_THAT(closing.offers, testing::ElementsAre("base"));
  EXPECT_THAT(closing.leases, testing::IsEmpty());
}

TEST_F(AsyncClientTest, AGrantThatIsReadLateIsConfirmedFirst) {
  for (const uint64_t still_valid : {kHour, uint64_t{0}}) {
    results.clear();
    const wire::Id id = ask({{"a"}});
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    answer(wire::Decisions{id, 1000, {{0, 7}}});
    ASSERT_TRUE(results.empty());
    answer(wire::Confirmed{expect<wire::Confirm>().id, still_valid});
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].generation.has_value(), still_valid > 0);
  }
}

TEST_F(AsyncClientTest, CannotReleaseAGrantThatIsOnItsWay) {
  ask({{"a"}});
  EXPECT_EQ(client->release({"a"}, Writes::kEnded, {}).error().code, ErrorCode::kRefused);
}

TEST_F(AsyncClientTest, ClosingDisownsOnlyTheGrantsThatItNeverSaw) {
  answer(wire::Decisions{ask({{"a"}, {"b"}}), kHour, {{0, 7}}});
  client.reset();
  EXPECT_THAT(expect<wire::Abandon>().kept, testing::ElementsAre("a"));
}

TEST_F(AsyncClientTest, SendsMoreThanTheSocketHolds) {
  const std::vector leases(wire::kMaxLeasesPerCall, LeaseRequest{std::string(255, 'x')});
  EXPECT_GT(ask(leases), 0);
  EXPECT_FALSE(readable());
}

TEST_F(AsyncClientTest, RefusesACallOverTheLimitsAndStaysUsable) {
  const auto refusal = [&](const std::vector<LeaseRequest>& leases) {
    return client->acquire(leases, kNoWait, {}).error().message;
  };
  EXPECT_THAT(refusal({}), HasSubstr("1 to 4096"));
  EXPECT_THAT(refusal(std::vector<LeaseRequest>(4097)), HasSubstr("1 to 4096"));
  EXPECT_THAT(refusal({{std::string(3 << 20, 'x')}}), HasSubstr("limit"));
  EXPECT_GT(ask({{"a"}}), 0);
}

TEST_F(AsyncClientTest, DisownsAGrantThatWasBeingConfirmedWhenItsRequestFailed) {
  const wire::Id id = ask({{"heard"}, {"stale"}, {"undecided"}});
  answer(wire::Decisions{id, kHour, {{0, 7}}});
  answer(wire::Decisions{id, 1, {{1, 8}}});
  expect<wire::Confirm>();
  answer(wire::Done{id, Error{ErrorCode::kDisconnected, "gone"}});

  EXPECT_THAT(client->held(), testing::ElementsAre("heard"));
  EXPECT_THAT(expect<wire::Abandon>().decided, testing::ElementsAre(0));
}

// A daemon that did not take over would confirm it by the expiry of another incarnation.
TEST_F(AsyncClientTest, TellsTheNextDaemonOfAGrantThatIsBeingConfirmed) {
  answer(wire::Decisions{ask({{"stale"}}), 1, {{0, 7}}});
  expect<wire::Confirm>();
  accept_after([&] { shutdown(daemon, SHUT_RDWR); });
  EXPECT_TRUE(expect<wire::Hello>().holds);
}

}  // namespace
}  // namespace tenure
