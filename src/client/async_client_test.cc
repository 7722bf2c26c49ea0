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
    const std::string path = fmt::format("{}tenure-{}.sock", testing::TempDir(), getpid());
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(address.sun_path, sizeof address.sun_path - 1);
    const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    if (listener < 0) FAIL();
    ASSERT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    listen(listener, 1);
    client = std::move(AsyncClient::connect(path).value());
    daemon = accept(listener, nullptr, nullptr);
    close(listener);
    unlink(path.c_str());
    ASSERT_EQ(expect<wire::Hello>().version, wire::kVersion);
  }
  void TearDown() override { close(daemon); }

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

  wire::Id ask(std::vector<LeaseRequest> leases) {
    EXPECT_TRUE(client->acquire(std::move(leases), kNoWait, [this](std::span<LeaseResult> some) {
      results.insert(results.end(), some.begin(), some.end());
    }));
    return expect<wire::Acquire>().id;
  }

  std::optional<AsyncClient> client;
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

TEST_F(AsyncClientTest, AClosedSocketIsNeverSuccess) {
  answer(wire::Decisions{ask({{"a"}, {"b"}}), kHour, {{0, 7}}});
  Expected<> released;
  ASSERT_TRUE(client->release({"a"}, Writes::kEnded, [&](Expected<> done) { released = done; }));
  shutdown(daemon, SHUT_RDWR);
  EXPECT_FALSE(client->dispatch());
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[1].generation.error().code, ErrorCode::kDisconnected);
  ASSERT_FALSE(released);
  EXPECT_EQ(released.error().code, ErrorCode::kDisconnected);
  EXPECT_EQ(client->leave({}).error().code, ErrorCode::kDisconnected);
}

TEST_F(AsyncClientTest, AReplyWithNoGenerationIsNoGrant) {
  EXPECT_FALSE(answer(wire::Decisions{ask({{"a"}}), kHour, {{0, 0}}}));
  ASSERT_EQ(results.size(), 1);
  EXPECT_FALSE(results[0].generation);
}

TEST_F(AsyncClientTest, PassesOnTheDaemonsGoodbye) {
  EXPECT_THAT(answer(wire::Goodbye{"too many"}).error().message, HasSubstr("too many"));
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
  const auto refusal = [&](std::vector<LeaseRequest> leases) {
    return client->acquire(std::move(leases), kNoWait, {}).error().message;
  };
  EXPECT_THAT(refusal({}), HasSubstr("1 to 4096"));
  EXPECT_THAT(refusal(std::vector<LeaseRequest>(4097)), HasSubstr("1 to 4096"));
  EXPECT_THAT(refusal({{std::string(3 << 20, 'x')}}), HasSubstr("limit"));
  EXPECT_GT(ask({{"a"}}), 0);
}

}  // namespace
}  // namespace tenure
