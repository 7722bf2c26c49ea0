// What the kernel shows of writes that outlive their process, in files that the test makes up.
// tests/alone has real AIO and sockets, and scripts/test-san a real NFS and SMB server.

#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <fstream>

#include "base/test_folder.h"
#include "daemon/holders/borrowers.h"
#include "daemon/holders/file_servers.h"
#include "daemon/holders/storage_ports.h"
#include "daemon/holders/unsent_bytes.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

borrowers::Sleep sleep_in(std::initializer_list<std::string> functions) {
  std::string stack;
  for (const std::string& function : functions) stack += "[<0>] " + function + "+0x1f/0x120\n";
  return borrowers::classify(stack);
}

TEST(Borrowers, AreThoseThatWaitForAnotherProcesssAio) {
  using enum borrowers::Sleep;
  EXPECT_EQ(sleep_in({"exit_aio", "__mmput", "show_smaps_rollup", "seq_read_iter"}), kBorrowing);
  EXPECT_EQ(sleep_in({"exit_aio", "__mmput", "process_one_work", "worker_thread"}), kBorrowing);
  EXPECT_EQ(sleep_in({"exit_aio", "vhost_net_release [vhost_net]", "__fput", "do_exit"}),
            kBorrowing);
  EXPECT_EQ(sleep_in({"handle_userfault", "process_vm_rw_core.constprop.0"}), kBorrowing);
  EXPECT_EQ(sleep_in({"exit_aio", "__mmput", "do_exit", "get_signal"}), kOther);
  EXPECT_EQ(sleep_in({"m_start", "seq_read_iter", "vfs_read"}), kReading);
  EXPECT_EQ(sleep_in({"handle_userfault", "mem_rw.isra.0", "vfs_read"}), kReading);
  EXPECT_EQ(sleep_in({"submit_bio_wait", "blkdev_write_iter"}), kOther);
}

TEST(Borrowers, BorrowThroughAProcesssFilesWhereverProcIsMounted) {
  EXPECT_EQ(borrowers::lender_of("/proc/12/smaps_rollup"), "/proc/12");
  EXPECT_EQ(borrowers::lender_of("/host/proc/12/task/13/stat"), "/host/proc/12");
  for (const char* path :
       {"/proc/12", "/proc/12/task", "/proc/stat", "/proc/1x/mem", "pipe:[1]", ""})
    EXPECT_EQ(borrowers::lender_of(path), std::nullopt) << path;
}

class FileServersTest : public testing::Test {
 protected:
  static constexpr auto kTasks = "sys/kernel/debug/sunrpc/rpc_clnt/2/tasks";
  static constexpr auto kSmb = "proc/fs/cifs/DebugData";

  static std::string task(int id, const std::string& call) {
    return fmt::format(
        "{:5} 4281 0 0x2 0x9a 0 nfs_pgio_common_ops [nfs] nfsv4 {} a:call_status [sunrpc] q:none\n",
        id, call);
  }
  // At once, as the kernel would.
  void put(const std::string& file, const std::string& text) {
    fs::create_directories((root_ / file).parent_path());
    std::ofstream(root_ / "draft") << text;
    fs::rename(root_ / "draft", root_ / file);
  }
  // Each time that the wait is held up, `next` gets the count so far. Returns all the causes.
  std::vector<std::string> await(const std::function<void(size_t)>& next) {
    std::vector<std::string> causes;
    EXPECT_TRUE(FileServers(root_).await_writes([&](const std::string& cause) {
      causes.push_back(cause);
      next(causes.size());
    }));
    return causes;
  }

  TempFolder folder_;
  fs::path root_ = folder_ / "root";
};

TEST_F(FileServersTest, AnNfsWriteIsAwaitedThroughItsCommitAndItsResending) {
  put("sys/kernel/debug/sunrpc/rpc_clnt/2/xprt/info", "netid: tcp\naddr:  10.0.0.1\n");
  put(kTasks, task(6, "GETATTR") + task(7, "WRITE"));
  const auto causes = await([&](size_t turn) {
    if (turn == 10) put(kTasks, task(6, "GETATTR") + task(8, "COMMIT"));
    if (turn == 20) put(kTasks, task(6, "GETATTR") + task(9, "WRITE"));
    if (turn == 30) put(kTasks, task(6, "GETATTR"));
  });
  EXPECT_EQ(causes, std::vector<std::string>(30, "a write to the NFS server 10.0.0.1"));
}

TEST_F(FileServersTest, AMountThatAlwaysHasWritesHoldsUpNothingForLong) {
  put(kTasks, task(0, "WRITE"));
  const auto causes =
      await([&](size_t turn) { put(kTasks, turn < 100 ? task(turn, "WRITE") : ""); });
  EXPECT_LT(causes.size(), 10);
}

TEST_F(FileServersTest, RequestsThatTheKernelOnlyCountsMayBeWrites) {
  put(kTasks, task(6, "GETATTR") + "clnt[10.0.0.1:2049] RPC tasks[2]\n");
  const auto causes = await([&](size_t turn) {
    if (turn == 10) put(kTasks, task(6, "GETATTR") + "clnt[10.0.0.1:2049] RPC tasks[1]\n");
  });
  EXPECT_EQ(causes.size(), 10);
}

TEST_F(FileServersTest, AnSmbWriteIsAwaitedThroughAReconnection) {
  const std::string echo = "\t\tState: 2 com: 13 pid: 40 cbdata: 00000000a1b2c3d4 mid 58\n";
  put(kSmb, "\t\tState: 2 com: 9 pid: 812 cbdata: 00000000a1b2c3d4 mid 57\n" + echo);
  put("proc/2/task/2/children", "40 ");
  put("proc/40/comm", "kworker/0:1+cifsiod\n");
  const auto causes = await([&](size_t turn) {
    if (turn == 10) {
      put(kSmb, echo);
      put("proc/40/stack", "[<0>] collect_uncached_write_data+0x1f/0x120 [cifs]\n");
    }
    if (turn == 20) put("proc/40/stack", "[<0>] smb2_reconnect_server+0x1f/0x120 [cifs]\n");
  });
  ASSERT_EQ(causes.size(), 20);
  EXPECT_EQ(causes.front(), "process 812's write to an SMB server");
}

TEST_F(FileServersTest, NothingIsProvedIfNfsIsInUseAndItsRequestsAreHidden) {
  put("proc/fs/nfsfs/servers", "NV SERVER   PORT USE HOSTNAME\n");
  EXPECT_TRUE(FileServers(root_).await_writes({}));
  put("proc/fs/nfsfs/servers", "NV SERVER   PORT USE HOSTNAME\nv4 0a000001  801   1 10.0.0.1\n");
  EXPECT_THAT(FileServers(root_).await_writes({}).error(), HasSubstr("mount debugfs"));
}

TEST_F(FileServersTest, OnlyAFailedChangeToDataCanHaveBeenLeftInASocket) {
  put(kTasks, "");
  put("proc/self/mountstats", "\tLOOKUP: 9 9 0 1 1 1 1 1 4\n\tDEALLOCATE: 1 1 0 1 1 1 1 1 0\n");
  EXPECT_FALSE(FileServers(root_).nfs_has_given_up());
  put("proc/self/mountstats", "\tDEALLOCATE: 2 2 0 1 1 1 1 1 1\n");
  EXPECT_TRUE(FileServers(root_).nfs_has_given_up());
}

// Only open sockets, so that no other test's daemon has to wait.
TEST(UnsentBytes, OnAnOpenSocketAreAwaitedOnlyIfAskedAndOnlyAsFarAsTheyWent) {
  using asio::ip::tcp;
  asio::io_context io;
  const asio::ip::address_v4 own_address(0x7f000000 + getpid() + 1);
  tcp::acceptor server(io, {own_address, 2049});
  tcp::socket client(io);
  client.connect(server.local_endpoint());
  tcp::socket link = server.accept();
  client.non_blocking(true);
  const linger reset{1, 0};  // Asio would drop this as it closed the socket, if it knew.
  setsockopt(client.native_handle(), SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
  std::vector<char> bytes(1 << 16);
  const auto fill = [&] {
    for (asio::error_code full; !full;) client.write_some(asio::buffer(bytes), full);
  };
  fill();

  int turns = 0;
  const Delay keep_busy = [&](const std::string& cause) {
    if (cause.find(own_address.to_string()) == std::string::npos) return;
    ++turns;
    while (link.available() > 0) link.read_some(asio::buffer(bytes));
    fill();
  };
  EXPECT_TRUE(unsent_bytes::await_delivery({.ceph = true}, {}, keep_busy));
  EXPECT_EQ(turns, 0);
  EXPECT_TRUE(unsent_bytes::await_delivery({.nfs = true}, {}, keep_busy));
  EXPECT_GT(turns, 0);
}

TEST(StoragePorts, IncludeThoseOfTheHostsOwnServers) {
  const TempFolder root;
  const auto put = [&](const std::filesystem::path& file, const char* text) {
    create_directories((root.path() / file).parent_path());
    std::ofstream(root.path() / file) << text << '\n';
  };
  put("sys/class/iscsi_connection/connection1:0/persistent_port", "902");
  put("sys/class/nvme/nvme1/address", "traddr=10.0.0.1,trsvcid=903,src_addr=10.0.0.2");
  put("proc/self/mountinfo", "9 1 0:50 / /a rw - nfs s:/ rw,port=904,mountport=905");
  note_ports_of_servers({"nbd://[::1]:901/a:906", "/dev/sda"}, root.path());
  for (const uint16_t port : {901, 902, 903, 904}) {
    EXPECT_TRUE(marks_a_storage_client(port) && serves_storage(port)) << port;
    EXPECT_EQ(serves_blocks(port), port != 904);
  }
  for (const uint16_t port : {905, 906}) EXPECT_FALSE(serves_storage(port));
}

}  // namespace
}  // namespace tenure
