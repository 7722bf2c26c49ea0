#include "libvirt/preload/permit.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <sstream>

#include "libvirt/permit_request.h"
#include "libvirt/preload/guard.h"

namespace tenure::libvirt {
namespace {

constexpr const char* kVariable = "TENURE_LIBVIRT_PERMITS";
// A holder that has just gone idle may end with a request unread.
constexpr int kTries = 5;

// None of these needs a constructor: other libraries open files before ours has run.
pid_t group = -1;    // libvirtd's, once guarding has begun. A PID namespace can show it as 0.
pid_t libvirtd = 0;  // 0 in its programs.
sockaddr_un address{};
Work* inherited = nullptr;

void set_address(const std::string& path) {
  address.sun_family = AF_UNIX;
  path.copy(address.sun_path, sizeof address.sun_path - 1);
}

// Starts the program that grants permits, unless it runs. A failure shows as a refusal later.
void keep_server() {
  static std::mutex mutex;
  static pid_t server = 0;
  if (getpid() != libvirtd) return;
  const std::scoped_lock lock(mutex);
  if (server != 0 && waitpid(server, nullptr, WNOHANG) == 0) return;
  std::error_code ignored;
  create_directories(std::filesystem::path(address.sun_path).parent_path(), ignored);
  syscall(SYS_unlinkat, AT_FDCWD, address.sun_path, 0);  // Our own unlink could ask for a permit.
  const FileDescriptor listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  // libvirtd's programs run as several users. The server checks who asks.
  const bool listens =
      bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 &&
      chmod(address.sun_path, DEFFILEMODE) == 0 && listen(listener.get(), SOMAXCONN) == 0;
  if (!listens ||
      spawn_guard(server, "permits", std::to_string(libvirtd).c_str(), listener.get()) != 0)
    server = 0;
}

[[gnu::constructor]] void inherit_work() {
  const char* const value = std::getenv(kVariable);
  // libvirtd chooses which of its programs get this library.
  if (value == nullptr) return static_cast<void>(unsetenv("LD_PRELOAD"));
  inherited = new Work;
  std::istringstream fields(value);
  std::string path;
  fields >> group >> inherited->call >> inherited->guest >> std::ws;
  if (inherited->guest == "-") inherited->guest.clear();
  std::getline(fields, path);
  set_address(path);
}

}  // namespace

Work& work() {
  thread_local Work own;
  return inherited != nullptr ? *inherited : own;
}

void begin_work(std::string guest, bool arrives) {
  static std::atomic<uint64_t> calls = 0;
  work() = {.call = std::to_string(libvirtd) + "." + std::to_string(++calls),
            .guest = std::move(guest),
            .arrives = arrives};
}

void start_permits() {
  const char* const root = std::getenv("TENURE_LIBVIRT_ROOT");
  // libvirt can be several daemons.
  set_address(std::string(root != nullptr ? root : "") + "/run/libvirt/tenure/" +
              program_invocation_short_name + ".sock");
  libvirtd = getpid();
  keep_server();
  group = getpgrp();
  // A child could do neither for itself.
  pthread_atfork(
      [] {
        if (work().call.empty()) begin_work();
        keep_server();
      },
      nullptr, nullptr);
}

bool needs_permits() { return group != -1 && getpgrp() == group; }

bool is_libvirtd() { return libvirtd != 0; }

// The source of an arriving guest has its lease, and no program of ours could get it.
std::string permits_variable() {
  const Work& now = work();
  return std::string(kVariable) + "=" + std::to_string(group) + " " + now.call + " " +
         (now.guest.empty() || now.arrives ? "-" : now.guest) + " " + address.sun_path;
}

Permit::Permit(std::string_view kind, const std::string& subject, const std::string& text) {
  if (work().call.empty()) begin_work();
  PermitRequest request{std::string(kind), subject, text, work().call, work().guest};
  std::string packet;
  for (const std::string* field : request.fields()) packet += *field + '\0';
  for (int tries = 0; tries < kTries; ++tries) {
    keep_server();
    channel_.reset(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
    const int channel = channel_.get();
    std::array<char, 8192> answer{};
    errno = ECONNRESET;
    if (TEMP_FAILURE_RETRY(
            connect(channel, reinterpret_cast<sockaddr*>(&address), sizeof address)) == 0 &&
        TEMP_FAILURE_RETRY(send(channel, packet.data(), packet.size(), MSG_NOSIGNAL)) > 0 &&
        TEMP_FAILURE_RETRY(recv(channel, answer.data(), answer.size() - 1, 0)) > 0) {
      refusal_ = answer.data();
      return;
    }
    refusal_ = "tenure-libvirt-guard does not answer at " + std::string(address.sun_path) + ": " +
               std::strerror(errno);
  }
}

void Permit::pass_on() const { fcntl(channel_.get(), F_SETFD, 0); }

// A program does one job, and may close a file in the middle of it. So it keeps its permits.
Permit::~Permit() {
  const int error = errno;
  if (!is_libvirtd() && refusal_.empty()) channel_.release();
  if (channel_) send(channel_.get(), "", 1, MSG_NOSIGNAL);
  channel_.reset();
  errno = error;
}

}  // namespace tenure::libvirt

// For the lock driver, in a child of libvirtd.
extern "C" pid_t tenure_libvirtd() { return tenure::libvirt::libvirtd; }
