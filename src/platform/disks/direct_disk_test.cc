#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <fstream>
#include <thread>

#include "platform/disks/direct_disk.h"
#include "platform/disks/loop_device.h"
#include "platform/disks/open_disk.h"
#include "platform/disks/test_disk.h"
#include "platform/disks/test_sysfs.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kBytes = 64 << 20;

class DirectDiskTest : public DiskTest {
 protected:
  std::string make_file(const std::string& name = "disk") {
    std::ofstream(path(name)).close();
    fs::resize_file(path(name), kBytes);
    return path(name);
  }
  void connect(const std::string& address, const DiskOptions& options = {}) {
    use(open_disk(loop_, address, options).value());
    ASSERT_TRUE(connects_as(1)) << disk_->connection_error();
    changes_.clear();
  }
  std::string refusal(const std::string& address, const DiskOptions& options = {}) {
    use(open_disk(loop_, address, options).value());
    const std::string unopened = disk_->connection_error();
    eventually([&] { return disk_->connection_error() != unopened; });
    EXPECT_EQ(disk_->connection(), 0);
    return disk_->connection_error();
  }
  // Goes around the disk under test.
  void poke(size_t offset, char byte) {
    std::fstream(path("disk"), std::ios::in | std::ios::out).seekp(offset).put(byte);
  }
  int peek(size_t offset) { return std::ifstream(path("disk")).seekg(offset).get(); }

  void expect_many_writes_to_read_back() {
    std::vector<Buffer> written;
    for (uint8_t i = 0; i < 30; ++i) {
      start_write(i * 333, written.emplace_back(sectors(1 + i * i % 333, i + 1)));
    }
    ASSERT_TRUE(outcomes_become(std::vector(30, true)));
    for (size_t i = 0; i < written.size(); ++i) {
      EXPECT_EQ(*read(i * 333, written[i]->size() / kSectorBytes).value(), *written[i]) << i;
    }
    const Buffer large = sectors(5000, 0xab);
    ASSERT_TRUE(write(disk_->size() - 5000, large));
    EXPECT_EQ(*read(disk_->size() - 5000, 5000).value(), *large);
  }
};

TEST_F(DirectDiskTest, ReadsBackManyWritesOfAnySizeMadeAtOnce) {
  connect(make_file());
  EXPECT_EQ(disk_->size(), kBytes / 512);
  expect_many_writes_to_read_back();
  EXPECT_EQ(peek(333 * 512), 2) << "the layout differs from that over NBD";
}

TEST_F(DirectDiskTest, WideSlotsReadBackToo) {
  connect(make_file(), {.least_sector_bytes = 4096});
  EXPECT_EQ(disk_->size(), kBytes / 4096);
  expect_many_writes_to_read_back();
  EXPECT_EQ(peek(334 * 4096 - 512), 2);
}

TEST_F(DirectDiskTest, OpensForDirectAndDurableWrites) {
  connect(make_file());
  std::vector<int> flags;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    if (fs::read_symlink(entry) != path("disk")) continue;
    flags.push_back(fcntl(std::stoi(entry.path().filename()), F_GETFL) & (O_DIRECT | O_DSYNC));
  }
  EXPECT_THAT(flags, ElementsAre(O_DIRECT | O_DSYNC));
}

TEST_F(DirectDiskTest, BadRequestsFailAndAreNoReconnection) {
  connect(make_file());
  EXPECT_THAT(read(disk_->size()).error(), HasSubstr("past the end"));
  EXPECT_THAT(write(disk_->size() - 1, sectors(2, 1)).error(), HasSubstr("past the end"));
  EXPECT_THAT(read(0, 0).error(), HasSubstr("whole sectors"));
  EXPECT_THAT(write(0, nullptr).error(), HasSubstr("whole sectors"));
  EXPECT_TRUE(changes_.empty());
  EXPECT_EQ(fs::file_size(path("disk")), kBytes);
}

TEST_F(DirectDiskTest, TheContentsDecideTheSlots) {
  for (const size_t formatted : {512, 4096}) {
    connect(make_file(), {.least_sector_bytes = formatted});
    ASSERT_TRUE(write(0, sectors(3, 7)));
    connect(path("disk"), {.least_sector_bytes = 512 + 4096 - formatted});
    EXPECT_EQ(disk_->size(), kBytes / formatted);
    EXPECT_EQ(*read(0, 3).value(), *sectors(3, 7));
  }
}

TEST_F(DirectDiskTest, ReconnectsWhenItsBlankDiskGetsOtherSlots) {
  connect(make_file());
  const std::unique_ptr<Disk> early = std::move(disk_);
  early->on_connection_change([] {});
  connect(path("disk"), {.least_sector_bytes = 4096});
  ASSERT_TRUE(write(0, sectors(2, 7)));
  const auto headers = [&] { return result_of<Buffer>([&](auto to) { early->read(0, 2, to); }); };
  EXPECT_THAT(headers().error(), HasSubstr("another sector size"));
  ASSERT_TRUE(eventually([&] { return early->connection() == 2; }));
  EXPECT_EQ(*headers().value(), *sectors(2, 7));
}

TEST_F(DirectDiskTest, AWideSlotIsBlankOnlyIfAllOfItIs) {
  make_file();
  poke(16 * 4096 + 64, 'x');
  connect(path("disk"), {.least_sector_bytes = 4096});
  EXPECT_NE(*read(16).value(), *sectors(1, 0));
  ASSERT_TRUE(write(16, sectors(1, 0)));
  EXPECT_EQ(*read(16).value(), *sectors(1, 0));
}

TEST_F(DirectDiskTest, WaitsForAPathToAppear) {
  EXPECT_THAT(refusal(path("disk")), HasSubstr("No such file"));
  EXPECT_THAT(write(0, sectors(1, 1)).error(), HasSubstr("No such file"));
  fs::rename(make_file("new"), path("disk"));
  EXPECT_TRUE(connects_as(1));
}

TEST_F(DirectDiskTest, AReplacedFileAcknowledgesNothingAndIsAReconnection) {
  connect(make_file());
  ASSERT_TRUE(write(5, sectors(1, 1)));
  fs::rename(make_file("restored"), path("disk"));
  EXPECT_THAT(write(5, sectors(1, 2)).error(), HasSubstr("replaced"));
  ASSERT_TRUE(connects_as(2));
  EXPECT_THAT(changes_, ElementsAre(0, 2));
  EXPECT_EQ(*read(5).value(), *sectors(1, 0));
}

TEST_F(DirectDiskTest, AResizedFileIsAReconnection) {
  connect(make_file());
  fs::resize_file(path("disk"), kBytes / 2);
  EXPECT_THAT(read(5).error(), HasSubstr("resized"));
  ASSERT_TRUE(connects_as(2));
  EXPECT_EQ(disk_->size(), kBytes / 2 / 512);
}

// On NFS a write outlives the process that waits for it, so only the token can show it.
TEST_F(DirectDiskTest, ADaemonSendsAFileNoWriteWithoutItsToken) {
  const FileDescriptor notebook(memfd_create("notebook", 0));
  connect(make_file(), {.token = WriteToken::make(notebook.get(), 0).value()});
  EXPECT_TRUE(write(8, sectors(1, 1)));

  FileDescriptor unmappable(open("/dev/null", O_RDONLY));
  connect(path("disk"), {.token = std::make_shared<const WriteToken>(std::move(unmappable), 0)});
  EXPECT_FALSE(write(8, sectors(1, 2)));
  EXPECT_EQ(peek(8 * kSectorBytes), 1);
}

TEST_F(DirectDiskTest, RefusesWhatCannotBeADisk) {
  EXPECT_THAT(refusal("/dev/null"), HasSubstr("neither a file nor a block device"));
  EXPECT_THAT(refusal(path("")), HasSubstr("neither a file nor a block device"));
  fs::resize_file(make_file(), 100);
  EXPECT_THAT(refusal(path("disk")), HasSubstr("only 100 bytes"));
}

TEST_F(DirectDiskTest, RefusesAFileInMemory) {
  const std::string file = "/dev/shm/" + fs::path(path("")).parent_path().filename().string();
  std::ofstream(file).seekp(1 << 20).put(0);
  EXPECT_THAT(refusal(file), HasSubstr("direct I/O"));
  fs::remove(file);
}

TEST_F(DirectDiskTest, ADestroyedDiskRunsNoCallback) {
  connect(make_file());
  for (SectorNo sector = 0; sector < 100; ++sector) start_write(sector, sectors(1, 1));
  start_write(disk_->size(), sectors(1, 1));
  disk_.reset();
  run_for(200ms);
  EXPECT_TRUE(outcomes_.empty());
}

class BlockDeviceTest : public DirectDiskTest {
 protected:
  void SetUp() override {
    if (!LoopDevice::available()) GTEST_SKIP() << "loop devices need root";
  }
};

TEST_F(BlockDeviceTest, EachSectorHasADeviceSectorToItself) {
  for (const uint32_t sector : {512, 4096}) {
    const LoopDevice device(make_file(std::to_string(sector)), sector);
    connect(device.path());
    EXPECT_EQ(disk_->size(), kBytes / sector);
    outcomes_.clear();
    expect_many_writes_to_read_back();
  }
}

TEST_F(BlockDeviceTest, AHostThatSeesSmallerSectorsMapsAlike) {
  const LoopDevice large(make_file(), 4096);
  const LoopDevice small(path("disk"), 512);
  connect(large.path());
  ASSERT_TRUE(write(1, sectors(9, 7)));
  for (const std::string& view : {small.path(), path("disk")}) {
    connect(view);
    EXPECT_EQ(*read(1, 9).value(), *sectors(9, 7)) << view;
  }
}

TEST_F(BlockDeviceTest, RefusesAFormatWhoseWritersWouldShareASector) {
  connect(make_file());
  ASSERT_TRUE(write(0, sectors(2, 7)));
  const LoopDevice device(path("disk"), 4096);
  EXPECT_THAT(refusal(device.path()), HasSubstr("a format for 512-byte"));
}

TEST_F(BlockDeviceTest, RefusesAReadOnlyDevice) {
  const LoopDevice device(make_file(), 512, LO_FLAGS_READ_ONLY);
  EXPECT_THAT(refusal(device.path()), HasSubstr("read-only"));
}

TEST_F(BlockDeviceTest, OnlyReadsADeviceThatRestsOnALocalLayer) {
  const LoopDevice device(make_file(), 512);
  const TestSysfs sys(path("sys"));
  sys.put("block/md0/md/level", "raid1");
  sys.link("block/dm-0/slaves/md0", "block/md0");
  sys.link("dev/block/" + first_line("/sys/block" + device.path().substr(4) + "/dev"),
           "block/dm-0");
  EXPECT_THAT(refusal(device.path(), {.sysfs = path("sys")}), HasSubstr("rests on software RAID"));
  connect(device.path(), {.read_only = true, .sysfs = path("sys")});
}

TEST_F(BlockDeviceTest, AnOutageThatMultipathHidesIsAReconnection) {
  const LoopDevice device(make_file(), 512);
  const TestSysfs sys(path("sys"));
  for (const int number : {0, 1}) sys.add_nvme_path(number);
  sys.link("dev/block/" + first_line("/sys/block" + device.path().substr(4) + "/dev"),
           "block/nvme0n1");
  connect(device.path(), {.sysfs = path("sys")});
  ASSERT_TRUE(read(8));
  sys.put("nvme/nvme0/cntlid", "8");
  sys.put("nvme/nvme1/cntlid", "9");
  const Result<Buffer> first = read(8);
  ASSERT_FALSE(first);
  EXPECT_THAT(first.error(), HasSubstr("out of reach"));
  ASSERT_TRUE(connects_as(2));
  EXPECT_TRUE(read(8));
}

TEST_F(DirectDiskTest, TellsAtOnceOfABreakInAConnectionThatOnlyImagesUse) {
  const TestSysfs sys(path("sys"));
  sys.put("class/iscsi_session/session7/state", "LOGGED_IN");
  connect(make_file(), {.tend_paths = true, .sysfs = path("sys")});
  const Time before = host_now();
  sys.put("class/iscsi_session/session7/state", "FAILED");
  EXPECT_GT(disk_->last_path_break(), before);
}

TEST_F(BlockDeviceTest, IsNamedByANumber) {
  const LoopDevice device(make_file(), 512);
  connect(device.path());
  EXPECT_TRUE(disk_->is_numbered());
}

TEST_F(BlockDeviceTest, AClaimFailsOnAClaimedDevice) {
  const LoopDevice device(make_file(), 512);
  const FileDescriptor holder(open(device.path().c_str(), O_RDONLY | O_EXCL));
  EXPECT_THAT(refusal(device.path(), {.claim = true}), HasSubstr("mounted"));
  connect(device.path());
}

TEST_F(BlockDeviceTest, ALinkThatNowLeadsToAnotherDeviceIsAReconnection) {
  const LoopDevice first(make_file("first"), 512);
  const LoopDevice second(make_file("second"), 512);
  fs::create_symlink(first.path(), path("link"));
  connect(path("link"));
  const uint64_t device = disk_->device();
  fs::remove(path("link"));
  fs::create_symlink(second.path(), path("link"));
  EXPECT_THAT(read(5).error(), HasSubstr("replaced"));
  EXPECT_TRUE(connects_as(2));
  EXPECT_NE(disk_->device(), device);
  connect(first.path());
  EXPECT_EQ(disk_->device(), device);
}

// A block device on nbdkit, which stalls when that is stopped and fails while a file exists.
class FaultyDeviceTest : public DirectDiskTest {
 protected:
  void SetUp() override {
    // The mount then vanishes with the test.
    if (!LoopDevice::available() || access("/dev/fuse", W_OK) != 0 || unshare(CLONE_NEWNS) != 0) {
      GTEST_SKIP() << "this needs root, loop devices and FUSE";
    }
    ASSERT_EQ(mount("", "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    std::vector<std::string> command{"nbdkit", "-f", "--log=null", "-U", path("nbd")};
    std::ranges::copy(plugin(), std::back_inserter(command));
    server_.emplace(command);
    ASSERT_TRUE(listens(path("nbd")));
    fuse_.emplace(std::vector<std::string>{"nbdfuse", "-P", path("pid"), make_file("mount"),
                                           "--unix", path("nbd")});
    ASSERT_TRUE(eventually([&] { return fs::exists(path("pid")); }));
    ASSERT_EQ(fs::file_size(path("mount")), kBytes);  // Linux 6.1 learns the size only now.
    connect(device_.emplace(path("mount"), 512).path());
  }
  void TearDown() override {
    if (server_) server_->signal(SIGCONT);
    disk_.reset();
    device_.reset();
    umount2(path("mount").c_str(), MNT_DETACH);
  }

  virtual std::vector<std::string> plugin() {
    return {"--filter=error", "memory", "64M", "error-rate=1", "error-file=" + path("fail")};
  }

  void stall() {
    server_->signal(SIGSTOP);
    run_for(200ms);
  }
  // Counted from 0, in one of the device's files.
  int statistic(const std::string& file, int field) {
    std::ifstream numbers("/sys/block" + device_->path().substr(4) + "/" + file);
    int number = 0;
    for (int i = 0; i <= field; ++i) numbers >> number;
    return number;
  }
  int reads_ended() { return statistic("stat", 0); }
  int writes_in_flight() { return statistic("inflight", 1); }
  bool the_kernel_holds_writes(int count) {
    return eventually([&] { return writes_in_flight() == count; });
  }
  // The disk hears of nothing meanwhile.
  static bool with_the_loop_still(const std::function<bool()>& condition) {
    for (const Time end = host_now() + 30s; !condition() && host_now() < end;)
      std::this_thread::sleep_for(5ms);
    return condition();
  }
  // The device's queue is shorter than the limit on threads.
  static size_t threads_in_the_kernel() {
    return std::ranges::count_if(entries_of("/proc/self/task"), [](const fs::path& task) {
      return first_line(task / "syscall").starts_with(fmt::format("{} ", SYS_pwrite64));
    });
  }

  std::optional<Child> server_;
  std::optional<Child> fuse_;
  std::optional<LoopDevice> device_;
};

TEST_F(FaultyDeviceTest, AnAbortedWriteEndsWithTheKernelsResultAndNoSooner) {
  stall();
  start_write(8, sectors(1, 1));
  ASSERT_TRUE(the_kernel_holds_writes(1));
  const auto aborted_read = result_of<Buffer>([&](auto done) {
    disk_->read(100, 2000, done);
    run_for(100ms);
    disk_->abort();
  });
  EXPECT_EQ(aborted_read.error(), "aborted");
  run_for(300ms);
  EXPECT_TRUE(outcomes_.empty());
  server_->signal(SIGCONT);
  EXPECT_TRUE(outcomes_become({true}));
  EXPECT_EQ(*read(8).value(), *sectors(1, 1));
  EXPECT_TRUE(changes_.empty());
}

// The array may have restarted, and lost what it acknowledged on the old connection.
TEST_F(FaultyDeviceTest, AWriteThatOutlivesItsConnectionFailsAndNoSooner) {
  make_file("fail");
  const int before = reads_ended();
  disk_->read(100, 1, [](auto) {});
  ASSERT_TRUE(with_the_loop_still([&] { return reads_ended() > before; }));
  fs::remove(path("fail"));
  server_->signal(SIGSTOP);
  std::this_thread::sleep_for(200ms);
  start_write(8, sectors(1, 1));
  ASSERT_TRUE(with_the_loop_still([&] { return writes_in_flight() == 1; }));

  ASSERT_TRUE(eventually([&] { return !changes_.empty(); }));
  run_for(300ms);
  EXPECT_TRUE(outcomes_.empty());
  server_->signal(SIGCONT);
  ASSERT_TRUE(eventually([&] { return !outcomes_.empty(); }));
  EXPECT_THAT(outcomes_, ElementsAre(false));
  ASSERT_TRUE(connects_as(2));
  EXPECT_EQ(*read(8).value(), *sectors(1, 1));
}

TEST_F(FaultyDeviceTest, ManyWritesReachTheKernelAtOnceHoweverManyReadsHang) {
  stall();
  for (size_t i = 0; i < 2 * DirectDisk::kThreads.threads; ++i)
    disk_->read(i * 100, 1, [](auto) {});
  run_for(200ms);
  for (SectorNo sector = 0; sector < 60; ++sector) start_write(sector * 100, sectors(1, 1));
  EXPECT_TRUE(the_kernel_holds_writes(60));
}

TEST_F(FaultyDeviceTest, AnAbortedWriteThatHadNoThreadNeverLands) {
  stall();
  const size_t most = DirectDisk::kThreads.threads;
  for (size_t i = 0; i <= most; ++i) start_write(i * 100, sectors(1, 1));
  ASSERT_TRUE(eventually([&] { return threads_in_the_kernel() >= most; }));
  disk_->abort();
  EXPECT_TRUE(outcomes_become({false}));
  server_->signal(SIGCONT);
  ASSERT_TRUE(eventually([&] { return outcomes_.size() == most + 1; }));
  EXPECT_EQ(std::ranges::count(outcomes_, false), 1);
  EXPECT_EQ(*read(most * 100).value(), *sectors(1, 0));
}

// The link stands for multipath, which sends the next read down another path.
TEST_F(FaultyDeviceTest, ADaemonOpensADiskAgainWhileItsFirstReadHangs) {
  stall();
  fs::create_symlink(device_->path(), path("link"));
  use(open_disk(loop_, path("link"), {.tend_paths = true}).value());
  ASSERT_TRUE(eventually([&] { return statistic("inflight", 0) > 0; }));
  fs::create_symlink(make_file(), path("next"));
  fs::rename(path("next"), path("link"));
  ASSERT_TRUE(connects_as(1));

  server_->signal(SIGCONT);
  ASSERT_TRUE(eventually([&] { return statistic("inflight", 0) == 0; }));
  run_for(200ms);
  EXPECT_TRUE(write(0, sectors(1, 1)));
  EXPECT_EQ(disk_->connection(), 1);
}

TEST_F(FaultyDeviceTest, AStalledDiskBlocksNeitherAnotherNorItsOwnDestruction) {
  stall();
  for (SectorNo sector = 0; sector < 100; ++sector) start_write(sector * 100, sectors(1, 1));
  ASSERT_TRUE(the_kernel_holds_writes(100));
  std::unique_ptr<Disk> stalled = std::move(disk_);
  const std::unique_ptr<Disk> opening = open_disk(loop_, device_->path()).value();
  connect(make_file());
  EXPECT_TRUE(write(0, sectors(1, 1)));
  stalled.reset();
  EXPECT_EQ(opening->connection(), 0);
  EXPECT_TRUE(outcomes_.empty());
}

TEST_F(FaultyDeviceTest, AWriteThatMultipathMayHaveSentTwiceFailsAndIsNoReconnection) {
  const TestSysfs sys(path("sys"));
  for (const int number : {0, 1}) sys.add_nvme_path(number);
  sys.link("dev/block/" + first_line("/sys/block" + device_->path().substr(4) + "/dev"),
           "block/nvme0n1");
  sys.put("nvme/nvme0/reconnect_delay", "10");
  connect(device_->path(), {.tend_paths = true, .sysfs = path("sys")});
  stall();
  start_write(8, sectors(1, 1));
  ASSERT_TRUE(the_kernel_holds_writes(1));
  sys.put("nvme/nvme0/state", "connecting");
  server_->signal(SIGCONT);
  EXPECT_TRUE(outcomes_become({false}));
  EXPECT_TRUE(write(8, sectors(1, 1)));
  EXPECT_TRUE(changes_.empty());
  EXPECT_TRUE(eventually([&] { return first_line(sys / "nvme/nvme0/reconnect_delay") == "2"; }));
}

TEST_F(FaultyDeviceTest, AnErrorIsAReconnection) {
  make_file("fail");
  EXPECT_THAT(read(8).error(), HasSubstr("Input/output error"));
  EXPECT_THAT(changes_, ElementsAre(0));
  fs::remove(path("fail"));
  ASSERT_TRUE(connects_as(2));
  EXPECT_TRUE(write(8, sectors(1, 1)));
}

class BadStartTest : public FaultyDeviceTest {
  std::vector<std::string> plugin() override {
    return {"eval", "get_size=echo 64M", "pwrite=cat > /dev/null",
            "pread=if [ $4 = 0 ]; then echo EIO >&2; exit 1; fi; head -c $3 /dev/zero"};
  }
};

TEST_F(BadStartTest, ADiskWhoseFirstSectorIsUnreadableIsStillOpened) {
  EXPECT_TRUE(read(8192));
  EXPECT_FALSE(read(0));
}

class BadProbeTest : public FaultyDeviceTest {
  std::vector<std::string> plugin() override {
    return {"eval", "get_size=echo 64M", "pwrite=cat > /dev/null",
            "pread=if [ $4 = $((17 << 20)) ]; then echo EIO >&2; exit 1; fi; head -c $3 /dev/zero"};
  }
};

// T641.
TEST_F(BadProbeTest, SoIsOneWithABadSectorWhereWideSlotsHaveTheirHeader) {
  EXPECT_TRUE(read(0));
  EXPECT_FALSE(read((17 << 20) / kSectorBytes));
}

// Before Linux 6.5, a store to a page after a fork moves it from under a read that is in flight.
TEST_F(FaultyDeviceTest, AForkDuringAReadLosesNoSector) {
  ASSERT_TRUE(write(8, sectors(1, 7)));
  stall();
  std::vector neighbours(1000, Bytes(kSectorBytes));
  // The read's buffer will take the place of one that starts a page.
  for (Bytes& neighbour : neighbours) {
    if (reinterpret_cast<uintptr_t>(neighbour.data()) % 4096 == 0) neighbour = Bytes();
  }
  Buffer found;
  disk_->read(8, 1, [&](Result<Buffer> read) { found = read.value(); });
  run_for(200ms);
  const Child child({"true"});
  for (Bytes& neighbour : neighbours) std::ranges::fill(neighbour, 1);
  server_->signal(SIGCONT);

  ASSERT_TRUE(eventually([&] { return found != nullptr; }));
  EXPECT_EQ(std::ranges::count(*found, 7), kSectorBytes);
}

}  // namespace
}  // namespace tenure
