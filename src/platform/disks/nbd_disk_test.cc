// The NBD disk against a real nbdkit across a network that fails, and against tenure-disk.

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "disk/control/control_client.h"
#include "platform/clock.h"
#include "platform/disks/open_disk.h"
#include "platform/disks/test_disk.h"
#include "platform/disks/test_network.h"
#include "platform/disks/test_sysfs.h"

namespace tenure {
namespace {

using testing::HasSubstr;

constexpr SectorNo kSectors = 1 << 17;

class NbdDiskTest : public DiskTest {
 protected:
  void start_server(std::vector<std::string> words = {"memory", "64M"}) {
    server_.reset();
    std::filesystem::remove(path("nbd"));
    words.insert(words.begin(), {"nbdkit", "--foreground", "--log=null", "--unix", path("nbd")});
    server_.emplace(words);
    ASSERT_TRUE(listens(path("nbd")));
  }
  void open(const std::string& address) { use(open_disk(loop_, address).value()); }
  void open() { open(fmt::format("nbd://localhost:{}/export", network_.port())); }
  void connect(std::vector<std::string> words = {"memory", "64M"}) {
    start_server(std::move(words));
    open();
    ASSERT_TRUE(connects_as(1));
    ASSERT_TRUE(read(0));
  }

  TestNetwork::Connection& anchor() { return *network_.connections.at(0); }
  TestNetwork::Connection& first_carrier() { return *network_.connections.at(1); }

  std::optional<Child> server_;
  TestNetwork network_{loop_.io(), path("nbd")};
};

TEST_F(NbdDiskTest, ReadsBackManyWritesOfAnySizeMadeAtOnce) {
  connect();
  EXPECT_EQ(disk_->size(), kSectors);
  std::vector<Buffer> written(30);
  std::vector<Buffer> found(written.size());
  for (size_t i = 0; i < written.size(); ++i) {
    start_write(i * 4096, written[i] = sectors(1 << (i % 13), i + 1));
  }
  ASSERT_TRUE(outcomes_become(std::vector(written.size(), true)));
  for (size_t i = 0; i < written.size(); ++i) {
    disk_->read(i * 4096, 1 << (i % 13), [&, i](Result<Buffer> data) { found[i] = data.value(); });
  }
  ASSERT_TRUE(eventually([&] { return std::ranges::count(found, nullptr) == 0; }));
  for (size_t i = 0; i < written.size(); ++i) EXPECT_TRUE(*found[i] == *written[i]) << i;
  found.clear();
  EXPECT_TRUE(*read(kSectors - 4096, 4096).value() == *sectors(4096, 0)) << "a reused buffer";
}

TEST_F(NbdDiskTest, TellsOfABreakInAConnectionThatOnlyImagesUse) {
  const TestSysfs sys(path("sys"));
  sys.put("class/iscsi_session/session7/state", "LOGGED_IN");
  use(open_disk(loop_, "nbd+unix:///?socket=" + path("nbd"),
                {.tend_paths = true, .sysfs = path("sys")})
          .value());
  const Time before = host_now();
  sys.put("class/iscsi_session/session7/state", "FAILED");
  EXPECT_GT(disk_->last_path_break(), before);
}

TEST_F(NbdDiskTest, TakesASocketsAddressAsNbdkitPrintsIt) {
  start_server({"memory", "64M"});
  open("nbd+unix://?socket=" + path("nbd"));
  EXPECT_TRUE(connects_as(1));
}

TEST_F(NbdDiskTest, WritesWithFuaOverAUnixSocket) {
  start_server({"--filter=log", "memory", "64M", "logfile=" + path("log")});
  open("nbd+unix:///?socket=" + path("nbd"));
  ASSERT_TRUE(connects_as(1));
  ASSERT_TRUE(write(1, sectors(1, 7)));
  std::stringstream log;
  log << std::ifstream(path("log")).rdbuf();
  EXPECT_THAT(log.str(), HasSubstr("offset=0x200 count=0x200 fua=1"));
}

TEST_F(NbdDiskTest, BadRequestsAndErrorRepliesKeepTheConnection) {
  connect({"--filter=error", "memory", "64M", "error-pwrite-rate=1"});
  EXPECT_THAT(write(0, sectors(1, 1)).error(), HasSubstr("Input/output error"));
  EXPECT_THAT(read(kSectors - 1, 2).error(), HasSubstr("past the end"));
  EXPECT_THAT(read(SectorNo{1} << 55).error(), HasSubstr("past the end"));
  EXPECT_THAT(read(0, 0).error(), HasSubstr("whole sectors"));
  EXPECT_THAT(write(0, nullptr).error(), HasSubstr("whole sectors"));
  EXPECT_TRUE(read(0));
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

TEST_F(NbdDiskTest, RefusesUnfitServers) {
  const std::map<std::string, std::vector<std::string>> servers{
      {"FUA", {"--filter=fua", "memory", "64M"}},
      {"multi-conn", {"--filter=multi-conn", "memory", "64M", "multi-conn-mode=disable"}},
      {"read-only", {"--readonly", "memory", "64M"}}};
  for (const auto& [lack, words] : servers) {
    start_server(words);
    open();
    EXPECT_TRUE(eventually([&] { return disk_->connection_error().find(lack) != lack.npos; }))
        << disk_->connection_error();
    EXPECT_FALSE(read(0));
  }
  EXPECT_TRUE(changes_.empty());
}

std::vector<std::string> with_blocks_of(size_t bytes, const std::string& file) {
  return {"--filter=blocksize-policy",
          "file",
          file,
          fmt::format("blocksize-minimum={}", bytes),
          fmt::format("blocksize-preferred={}", std::max<size_t>(bytes, 4096)),
          "blocksize-error-policy=error"};
}

TEST_F(NbdDiskTest, AServerWithLargeBlocksHoldsWhatA4KnDeviceWould) {
  for (const size_t block : {1024, 4096}) {
    std::ofstream(path("disk")).close();
    std::filesystem::resize_file(path("disk"), 64 << 20);
    connect(with_blocks_of(block, path("disk")));
    EXPECT_EQ(disk_->size(), kSectors / 8);
    ASSERT_TRUE(write(0, sectors(3, 7)));
    disk_->abort();  // The next request waits for a probe.
    ASSERT_TRUE(write(3, sectors(1, 8)));
    EXPECT_EQ(*read(0, 3).value(), *sectors(3, 7));
    EXPECT_THAT(read(0, 8193).error(), HasSubstr("32 MiB"));
    open(path("disk"));
    ASSERT_TRUE(connects_as(1));
    EXPECT_EQ(disk_->slot_bytes(), 4096);
    EXPECT_EQ(*read(3).value(), *sectors(1, 8));
  }
}

TEST_F(NbdDiskTest, SaysWhyItCannotUseAServersBlocks) {
  std::ofstream(path("disk")) << "a header in the first 512 bytes";
  std::filesystem::resize_file(path("disk"), 64 << 20);
  for (const auto& [block, reason] :
       {std::pair{4096, "a format for 512-byte"}, {8192, "least block size is 8192"}}) {
    start_server(with_blocks_of(block, path("disk")));
    open();
    EXPECT_TRUE(eventually([&] {
      return disk_->connection_error().find(reason) != std::string::npos;
    })) << disk_->connection_error();
  }
  EXPECT_TRUE(changes_.empty());
}

TEST_F(NbdDiskTest, RefusesMalformedAddresses) {
  for (const char* address : {"", "disk.img", "http://localhost", "nbd://", "nbd://local host",
                              "nbd://localhost:x", "nbd+unix:///", "nbd://localhost/%"}) {
    EXPECT_THAT(open_disk(loop_, address).error(), HasSubstr("not a disk address")) << address;
  }
  EXPECT_THAT(open_disk(loop_, "nbd://localhost:65536").error(), HasSubstr("port"));
}

TEST_F(NbdDiskTest, AbortResetsTheRequestConnectionAndIsNoReconnection) {
  connect();
  network_.cut(true);
  start_write(0, sectors(1, 1));
  ASSERT_TRUE(eventually([&] { return first_carrier().lost_bytes > kSectorBytes; }));
  network_.cut(false);
  disk_->abort();
  EXPECT_TRUE(outcomes_.empty());
  ASSERT_TRUE(outcomes_become({false}));
  EXPECT_EQ(*read(0).value(), *sectors(1, 0)) << "the write was resent";
  EXPECT_EQ(first_carrier().client_end, asio::error::connection_reset);
  EXPECT_FALSE(anchor().client_end);
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

TEST_F(NbdDiskTest, ACutThatSwallowsHandshakesOrRefusesThemIsNoReconnection) {
  connect();
  network_.cut(true);
  disk_->abort();
  start_write(0, sectors(1, 1));
  run_for(2500ms);
  network_.refusing = true;
  run_for(1500ms);
  EXPECT_TRUE(outcomes_.empty());
  disk_->abort();
  start_write(1, sectors(1, 2));
  EXPECT_EQ(anchor().lost_bytes, 0);
  network_.cut(network_.refusing = false);
  ASSERT_TRUE(outcomes_become({false, true}));
  EXPECT_EQ(*read(0).value(), *sectors(1, 0));
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

// Some kernels let only root filter a TCP socket.
bool may_drop_packets(TestNetwork& network) {
  try {
    network.drop_new_connections(false);
    return true;
  } catch (const std::system_error& error) {
    if (geteuid() == 0 || error.code() != std::errc::operation_not_permitted) throw;
    return false;
  }
}

// The old connection never recovers here, as if TCP's next try were minutes away.
TEST_F(NbdDiskTest, AfterARealCutItDoesNotWaitForTcpsBackOff) {
  if (!may_drop_packets(network_)) GTEST_SKIP() << "needs root";
  connect();
  network_.drop_new_connections(true);
  TestNetwork::drop_packets(first_carrier().client, true);
  start_write(0, sectors(1, 1));
  run_for(5s);
  EXPECT_TRUE(outcomes_.empty()) << "it gave up while the server could not hear of it";
  network_.drop_new_connections(false);
  ASSERT_TRUE(outcomes_become({false}));
  EXPECT_EQ(*read(0).value(), *sectors(1, 0));
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

TEST_F(NbdDiskTest, NorForTheServersBackOff) {
  if (!may_drop_packets(network_)) GTEST_SKIP() << "needs root";
  connect();
  network_.drop_new_connections(true);
  first_carrier().silent = true;
  TestNetwork::drop_packets(first_carrier().client, true);
  start_write(0, sectors(1, 1));
  run_for(5s);
  TestNetwork::drop_packets(first_carrier().client, false);
  ASSERT_TRUE(eventually([&] { return first_carrier().lost_bytes > kSectorBytes; }));
  run_for(1s);
  network_.drop_new_connections(false);
  ASSERT_TRUE(outcomes_become({false}));
  EXPECT_TRUE(read(0));
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

TEST_F(NbdDiskTest, AServerThatIsOnlySlowKeepsItsConnection) {
  connect({"--filter=delay", "memory", "64M", "delay-write=5"});
  EXPECT_TRUE(write(0, sectors(1, 1)));
  EXPECT_EQ(network_.connections.size(), 2);
}

TEST_F(NbdDiskTest, RequestsWaitUntilTheIdleConnectionAnswers) {
  connect();
  anchor().silent = true;
  disk_->abort();
  start_write(0, sectors(1, 1));
  constexpr size_t kRequestBytes = 28;
  ASSERT_TRUE(eventually([&] { return anchor().lost_bytes >= 3 * kRequestBytes; }));
  EXPECT_TRUE(outcomes_.empty());
  anchor().silent = false;
  EXPECT_TRUE(outcomes_become({true}));
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

// As behind a firewall that forgets idle connections. Probes go twice a second.
TEST_F(NbdDiskTest, AnIdleConnectionThatHasFallenSilentIsSoonGivenUp) {
  connect();
  anchor().silent = true;
  disk_->abort();
  constexpr size_t kMostBytes = 6 * 28;
  ASSERT_TRUE(
      eventually([&] { return disk_->connection() == 2 || anchor().lost_bytes > kMostBytes; }));
  ASSERT_EQ(disk_->connection(), 2);
  EXPECT_TRUE(write(0, sectors(1, 1)));
}

// Each would hold up the host's next renewal, on an array that serves hosts by turns.
TEST_F(NbdDiskTest, AnAbortCostsASlowServerFewProbes) {
  connect({"--filter=log", "--filter=delay", "memory", "64M", "delay-read=3",
           "logfile=" + path("log")});
  const auto reads = [this] {
    std::ifstream log(path("log"));
    size_t count = 0;
    for (std::string line; std::getline(log, line);) count += line.find(" Read id=") != line.npos;
    return count;
  };
  const size_t before = reads();
  disk_->abort();
  ASSERT_TRUE(write(0, sectors(1, 1)));
  EXPECT_LE(reads() - before, 6);
}

// R321. Each round trip comes out of the 3 s in which a host must renew after an outage.
TEST_F(NbdDiskTest, AFirstRequestWaitsForNoProbe) {
  start_server({"--filter=error", "memory", "64M", "error-pread-rate=1"});
  open();
  ASSERT_TRUE(connects_as(1));
  start_write(0, sectors(1, 1));
  EXPECT_TRUE(outcomes_become({true}));
}

TEST_F(NbdDiskTest, AfterErrorsOnlyTheIdleConnectionMustAnswer) {
  connect({"--filter=log", "--filter=error", "memory", "64M", "error-rate=1",
           "error-file=" + path("failing"), "logfile=" + path("log")});
  std::ofstream(path("failing")) << "";
  disk_->abort();
  std::vector<std::string> refused;
  ASSERT_TRUE(eventually([&] {
    refused.clear();
    std::ifstream log(path("log"));
    for (std::string line; std::getline(log, line);) {
      if (line.find("error=EIO") != line.npos)
        refused.push_back(line.substr(line.find("connection="), sizeof "connection="));
    }
    return refused.size() >= 4;
  }));
  EXPECT_THAT(refused,
              testing::Contains(refused.front()).Times(testing::Gt(refused.size() * 2 / 3)));
}

TEST_F(NbdDiskTest, AsksAgainAfterProbesFail) {
  connect({"--filter=error", "memory", "64M", "error-rate=1", "error-file=" + path("failing")});
  std::ofstream(path("failing")) << "";
  disk_->abort();
  start_write(0, sectors(1, 1));
  run_for(1s);
  std::filesystem::remove(path("failing"));
  EXPECT_TRUE(outcomes_become({true}));
  EXPECT_EQ(changes_, std::vector<uint64_t>{1});
}

TEST_F(NbdDiskTest, ASilentRebootIsAReconnection) {
  connect();
  anchor().forgotten = first_carrier().forgotten = true;
  start_server();
  disk_->abort();
  EXPECT_FALSE(write(0, sectors(1, 1)));
  ASSERT_TRUE(connects_as(2));
  EXPECT_EQ(*read(0).value(), *sectors(1, 0));
}

TEST_F(NbdDiskTest, ABreakOfEitherConnectionDropsBoth) {
  connect();
  for (const size_t which : {0, 1}) {
    const uint64_t before = disk_->connection();
    const auto pair = std::vector(network_.connections.end() - 2, network_.connections.end());
    pair[1]->silent = true;
    start_write(0, sectors(1, 1));
    pair[which]->reset();
    ASSERT_TRUE(connects_as(before + 1));
    ASSERT_TRUE(read(0));
    EXPECT_TRUE(pair[1 - which]->client_end);
  }
  EXPECT_EQ(outcomes_, (std::vector{false, false}));
  EXPECT_EQ(changes_, (std::vector<uint64_t>{1, 0, 2, 0, 3}));
}

TEST_F(NbdDiskTest, WaitsForAServerThatStartsLateOrRestarts) {
  open("nbd+unix:///?socket=" + path("nbd"));
  EXPECT_FALSE(read(0));
  run_for(100ms);
  EXPECT_THAT(disk_->connection_error(), HasSubstr("No such file"));
  start_server();
  ASSERT_TRUE(connects_as(1));
  ASSERT_TRUE(read(0));
  // nbdkit ends only when its clients hang up.
  server_->signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return !read(0); }));
  ASSERT_TRUE(eventually([&] { return server_->status().has_value(); }));
  start_server();
  ASSERT_TRUE(connects_as(2));
  EXPECT_TRUE(read(0));
}

TEST_F(NbdDiskTest, ACallbackMayDestroyTheDisk) {
  connect();
  int calls = 0;
  for (int i = 0; i < 20; ++i) {
    disk_->read(0, 512, [&](const Result<Buffer>&) {
      ++calls;
      disk_.reset();
    });
  }
  ASSERT_TRUE(eventually([&] { return !disk_; }));
  run_for(100ms);
  EXPECT_EQ(calls, 1);
}

// Callbacks themselves abort and make requests, and buffers are dropped while in flight.
TEST_F(NbdDiskTest, EveryRequestEndsOnceAmidAbortsAndBreaks) {
  connect();
  std::mt19937 random(1);
  std::vector<int> ends;
  int successes = 0;
  std::function<void()> issue = [&] {
    const auto done = [&, index = ends.size(), made_on = disk_->connection()](const auto& result) {
      ++ends[index];
      if (!result) return;
      ++successes;
      EXPECT_EQ(disk_->connection(), made_on);
      if (random() % 50 == 0) disk_->abort();
      if (random() % 2 == 0) issue();
    };
    ends.push_back(0);
    const uint32_t count = 1 << (random() % 11);
    if (random() % 2 == 0) return disk_->read(4096, count, done);
    disk_->write(0, sectors(count, 1), done);
  };
  ASSERT_TRUE(eventually(
      [&] {
        // nbdkit 1.32 can fail an assertion when a client resets with replies under way.
        if (server_->status()) start_server();
        if (disk_->connection() != 0) {
          for (int i = 0; i < 10; ++i) issue();
        }
        run_for(2ms);
        if (random() % 100 == 0) network_.connections.back()->reset();
        if (random() % 20 == 0) disk_->abort();
        return successes > 2000 && changes_.size() > 4;
      },
      120s));
  disk_->abort();
  run_for(10ms);
  EXPECT_THAT(ends, testing::Each(1));
}

class StandInDiskTest : public NbdDiskTest {
 protected:
  void SetUp() override {
    server_.emplace(std::vector<std::string>{
        "sh", "-c",
        R"(cd "$1" && exec "$0" image --size 64MiB --port 0 --control control >address)",
        TENURE_DISK, path("")});
    std::string address;
    ASSERT_TRUE(eventually([&] { return bool(std::ifstream(path("address")) >> address); }));
    open(address + "/locks-1");
    ASSERT_TRUE(connects_as(1));
    ASSERT_TRUE(read(0));
  }
  void command(const disk::Command& command) {
    ASSERT_TRUE(disk::send_command(path("control"), command));
  }
};

TEST_F(StandInDiskTest, NoStallOrCutIsAReconnection) {
  using disk::Cut;
  using enum disk::CutMode;
  for (const disk::Command& fault :
       std::vector<disk::Command>{disk::Stall{"f"}, Cut{"f", {1}, kSilent}, Cut{"f", {1}, kError},
                                  Cut{"f", {1}, kLoseReplies}}) {
    SCOPED_TRACE(disk::format_command(fault));
    outcomes_.clear();
    command(fault);
    for (int i = 0; i < 3; ++i) {
      start_write(0, sectors(1, 1));
      run_for(700ms);
      disk_->abort();
    }
    ASSERT_TRUE(outcomes_become({false, false, false}));
    command(disk::Lift{"f"});
    EXPECT_TRUE(write(1, sectors(1, 2)));
    EXPECT_EQ(changes_, std::vector<uint64_t>{1});
  }
}

TEST_F(StandInDiskTest, AResetByTheServerIsAReconnection) {
  command(disk::Stall{"f"});
  start_write(0, sectors(1, 1));
  command(disk::Abort{{1}});
  ASSERT_TRUE(outcomes_become({false}));
  command(disk::Lift{"f"});
  ASSERT_TRUE(connects_as(2));
  EXPECT_TRUE(read(0));
}

}  // namespace
}  // namespace tenure
