#include "platform/residence.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <span>

#include "platform/clock.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

bool locked = false;

// Rare paths must not wait for the local disk, so each library that we link is read in now: even a
// symbol's lookup may touch it. What libnbd links for TLS and URIs is ten times as much, and the
// little of it that runs does so at start-up.
bool is_needed(std::string_view object) {
  constexpr std::array kLibraries = {
      "vdso",        "/ld-",       "/libc.",   "/libm.",        "/libtomlplusplus.",
      "/libstdc++.", "/libgcc_s.", "/libfmt.", "/libxxhash.",   "/libnbd.",
      "/libmnl.",    "/libzstd.",  "/libmd.",  "/libdevmapper."};
  return object.empty() || std::ranges::any_of(kLibraries, [&](std::string_view name) {
           return object.find(name) != std::string_view::npos;
         });
}

int read_in(dl_phdr_info* object, size_t, void*) {
  if (!is_needed(object->dlpi_name)) return 0;
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    mlock(reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_filesz);
  }
  return 0;
}

// Loading the others touched megabytes of them, which locking would keep for ever.
int drop_unneeded(dl_phdr_info* object, size_t, void*) {
  if (is_needed(object->dlpi_name)) return 0;
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t slack = start % getpagesize();
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    madvise(reinterpret_cast<void*>(start - slack), segment.p_filesz + slack, MADV_DONTNEED);
  }
  return 0;
}

// Under any finite limit an allocation could fail later, which is worse than paging. With a limit
// of zero, locking works only for a process that no limit applies to.
bool lock_memory() {
  rlimit limit{};
  getrlimit(RLIMIT_MEMLOCK, &limit);
  limit.rlim_cur = limit.rlim_max == RLIM_INFINITY ? RLIM_INFINITY : 0;
  setrlimit(RLIMIT_MEMLOCK, &limit);
  // On fault, or each thread's stack would take 8 MiB.
  if (mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0) return false;
  dl_iterate_phdr(read_in, nullptr);
  return true;
}

bool avoid_oom_killer() {
  constexpr auto kScore = "/proc/self/oom_score_adj";
  std::ofstream(kScore) << "-1000";
  return first_line(kScore) == "-1000";
}

// Left alone, glibc soon puts large buffers on the heap. Small objects then scatter between them,
// and each pins a page. Setting one of these stops it from adjusting the other too.
void keep_the_heap_compact() {
  mallopt(M_MMAP_THRESHOLD, 128 << 10);
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
}

// glibc caches the last few freed blocks of each small size, wherever a burst has left them. It has
// no call to let go of them, so this swaps them for new ones, which lie between live objects.
void renew_cached_blocks() {
  constexpr size_t kCached = 7;
  for (size_t bytes = 24; bytes <= 1032; bytes += 16) {
    std::array<void* volatile, 2 * kCached> blocks{};
    for (auto& block : blocks) block = malloc(bytes);
    for (size_t i = blocks.size(); i-- > 0;) free(blocks[i]);
  }
}

char* const heap_start = static_cast<char*>(sbrk(0));

size_t heap_bytes() { return std::max<ptrdiff_t>(static_cast<char*>(sbrk(0)) - heap_start, 0); }

}  // namespace

std::vector<std::string> stay_resident() {
  // A huge page would pin 2 MiB for each stack, and finding one can stall.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  keep_the_heap_compact();
  dl_iterate_phdr(drop_unneeded, nullptr);
  std::vector<std::string> refused;
  locked = lock_memory();
  if (!locked) {
    refused.emplace_back(
        "memory is not locked, so paging could get this host reset: that needs "
        "CAP_IPC_LOCK or LimitMEMLOCK=infinity");
  }
  if (!avoid_oom_killer()) {
    refused.emplace_back(
        "the OOM killer could get this host reset: avoiding it needs "
        "CAP_SYS_RESOURCE or OOMScoreAdjust=-1000");
  }
  return refused;
}

void share_one_heap() { mallopt(M_ARENA_MAX, 1); }

// glibc frees with MADV_DONTNEED, which locked pages ignore.
void release_free_memory() {
  // It takes a millisecond, and the pages that it frees are soon faulted in again. Only a fault
  // makes a process larger, so this waits until it may have grown by a megabyte, or for a while.
  constexpr long kFewFaults = 256;
  constexpr Duration kLongestWait = 30s;
  thread_local long faults_then = 0;
  thread_local Time then = kLongAgo;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  if (usage.ru_minflt < faults_then + kFewFaults && host_now() < then + kLongestWait) return;
  then = host_now();
  faults_then = usage.ru_minflt;
  renew_cached_blocks();
  if (locked) munlock(heap_start, heap_bytes());
  malloc_trim(0);
  if (locked) mlock2(heap_start, heap_bytes(), MLOCK_ONFAULT);
}

}  // namespace tenure
