#include "daemon/restart/notebook_file.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <bit>

#include "protocol/layout/header.h"

namespace tenure {
namespace {

constexpr size_t kLeastBytes = 64 << 10;
// A log doubles before the next begins after it, and so does that one.
constexpr size_t kRoomForALog = 4;
constexpr uint32_t kNoLog = 2;
// The same format, under a number that release 0.4.1 does not know.
constexpr uint32_t kFormatOfLevel2 = 200 + Notebook::kFormat;

}  // namespace

// A kill can come between any two stores, so a log is written where the last one is not, or after
// it, and one store then makes it current.
struct NotebookFile::Head {
  struct Log {
    uint64_t begin = sizeof(Head);
    uint64_t size = 0;
    uint64_t checksum = 0;
  };

  uint32_t format = Notebook::kFormat;
  std::atomic<uint32_t> current = kNoLog;
  std::array<Log, 2> logs;
};

struct NotebookFile::Checksum {
  XXH3_state_t state;
};

NotebookFile::NotebookFile(FileDescriptor file)
    : file_(std::move(file)), checksum_(std::make_unique<Checksum>()) {}

NotebookFile::~NotebookFile() {
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
}

std::string NotebookFile::name() {
  return fmt::format("tenure-notebook-{}-disks-{}", Notebook::kFormat, kFormatVersion);
}

Result<std::unique_ptr<NotebookFile>> NotebookFile::create() {
  FileDescriptor file(memfd_create(name().c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return failure("cannot make a memory file: {}", std::strerror(errno));
  }
  std::unique_ptr<NotebookFile> made(new NotebookFile(std::move(file)));
  return made->grow(kLeastBytes).map([&] {
    new (made->memory_.data()) Head;
    made->keep({}, 0);
    return std::move(made);
  });
}

Result<std::unique_ptr<NotebookFile>> NotebookFile::open(FileDescriptor file) {
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || std::cmp_less(status.st_size, kLeastBytes)) {
    return failure("its notebook is missing");
  }
  std::unique_ptr<NotebookFile> opened(new NotebookFile(std::move(file)));
  if (Result<> mapped = opened->grow(status.st_size); !mapped) return failure("{}", mapped.error());
  const Head& head = opened->head();
  if (head.format != Notebook::kFormat && head.format != kFormatOfLevel2) {
    return failure("its notebook has format {}, and this version reads only {}", head.format,
                   Notebook::kFormat);
  }
  const std::string_view log = opened->log();
  if (!opened->sound() || XXH3_64bits(log.data(), log.size()) != head.logs[head.current].checksum) {
    return failure("its notebook is damaged");
  }
  return opened;
}

NotebookFile::Head& NotebookFile::head() const { return *reinterpret_cast<Head*>(memory_.data()); }

void NotebookFile::bar_older_releases() { head().format = kFormatOfLevel2; }

bool NotebookFile::bars_older_releases() const { return head().format == kFormatOfLevel2; }

bool NotebookFile::sound() const { return head().current < kNoLog; }

std::string_view NotebookFile::log() const {
  if (!sound()) return {};
  const Head::Log& log = head().logs[head().current];
  return std::string_view(memory_.data(), memory_.size())
      .substr(std::min(log.begin, memory_.size()), log.size);
}

void NotebookFile::keep(std::string_view log, size_t same) {
  const Head::Log last = sound() ? head().logs[head().current] : Head::Log();
  if (same != last.size) same = 0;
  Head::Log next{last.begin, log.size()};
  if (same == 0) {
    next.begin = sizeof(Head) + log.size() <= last.begin ? sizeof(Head) : last.begin + last.size;
    XXH3_64bits_reset(&checksum_->state);
  }
  // A successor must never take an earlier state for the last.
  if (!grow(next.begin + next.size)) return head().current.store(kNoLog);

  log.remove_prefix(same);
  log.copy(memory_.data() + next.begin + same, log.size());
  XXH3_64bits_update(&checksum_->state, log.data(), log.size());
  next.checksum = XXH3_64bits_digest(&checksum_->state);
  const uint32_t spare = head().current == 0 ? 1 : 0;
  head().logs[spare] = next;
  head().current = spare;
  if (same == 0 && next.begin == sizeof(Head)) shrink(kRoomForALog * log.size());
}

// Gives back what a burst of leases took. The seal keeps the file's size, so the rest is a hole.
void NotebookFile::shrink(size_t bytes) {
  bytes = std::bit_ceil(std::max(bytes, kLeastBytes));
  const size_t before = memory_.size();
  // One that was halved would soon have to grow again.
  if (2 * bytes >= before || !map(bytes)) return;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(bytes),
            static_cast<off_t>(before - bytes));
}

// Allocating now spares a later store a SIGBUS.
Result<> NotebookFile::grow(size_t bytes) {
  if (bytes <= memory_.size()) return {};
  bytes = std::bit_ceil(bytes);
  int error = EINTR;
  while (error == EINTR) error = posix_fallocate(file_.get(), 0, static_cast<off_t>(bytes));
  if (error != 0) return failure("cannot grow the notebook: {}", std::strerror(error));
  return map(bytes);
}

Result<> NotebookFile::map(size_t bytes) {
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (start == MAP_FAILED) return failure("cannot map the notebook: {}", std::strerror(errno));
  // Pages that nothing has touched could be swapped out. It fails if no memory may be locked.
  mlock(start, bytes);
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
  memory_ = {static_cast<char*>(start), bytes};
  return {};
}

}  // namespace tenure
