#include "daemon/holders/fork_record.h"

#include <xxhash.h>

#include <algorithm>

#include "daemon/holders/bpf.h"
#include "platform/processes.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

using fork_programs::Entry;

// An entry keeps it in the lowest bit of a tag.
constexpr uint64_t kWhole = 1;

ForkRecord::Tag tag_in(uint64_t word) { return word & ~kWhole; }

// The other two can also mean that the number is now a thread's.
bool has_gone() { return errno == ESRCH || errno == ENOENT || errno == EINVAL; }

}  // namespace

bool ForkRecord::Tags::has(Tag tag) const {
  return tag != 0 && std::ranges::count(entry_.tags, tag, tag_in) != 0;
}

bool ForkRecord::Tags::has_whole(Tag tag) const {
  return std::ranges::count(entry_.tags, tag | kWhole) != 0;
}

ForkRecord::Tag ForkRecord::take_tag(const HolderId& holder) {
  if (!shared_ || holder.pid == 0) return 0;
  const HolderId only_mark{.mark_low = holder.mark_low, .mark_high = holder.mark_high};
  const std::string text = (holder.mark_high != 0 ? only_mark : holder).to_string();
  return *in_use_.insert(tag_in(XXH3_64bits(text.data(), text.size())) | 2 * kWhole);
}

Result<> ForkRecord::add(pid_t pid, Tag tag, bool is_whole) {
  Result<> added = shared_ ? try_to_add(pid, tag, is_whole) : failure("{}", shared_.error());
  if (added) return added;
  loop_.log(std::exchange(complained_, true) ? LogLevel::kDebug : LogLevel::kWarning,
            "a holder's forks are not recorded, so a descendant that leaves its cgroup and resets "
            "its limit on file locks would be lost: " +
                added.error());
  return added;
}

// A process that is being born has yet to get its parent's tags. Each tag has a place that it
// prefers, so that this one is unlikely to meet another there.
Result<uint64_t*> ForkRecord::place_for(Tag tag, Entry& entry) const {
  for (const Tag wanted : {tag, Tag()}) {
    for (size_t step = 0; step < entry.tags.size(); ++step) {
      uint64_t& word = entry.tags[(tag / 4 + step) % entry.tags.size()];
      if (tag_in(word) == wanted) return &word;
    }
  }
  for (uint64_t& word : entry.tags) {
    if (!in_use_.contains(tag_in(word))) return &(word = 0);
  }
  return failure("it descends from {} other holders", entry.tags.size());
}

Result<> ForkRecord::try_to_add(pid_t pid, Tag tag, bool is_whole) {
  return tags_of(pid).and_then([&](Tags tags) {
    return place_for(tag, tags.entry_).and_then([&](uint64_t* word) {
      const uint64_t old = std::exchange(*word, *word | tag | (is_whole ? kWhole : 0));
      return *word == old ? Result<>() : spreader_.spread(*shared_, pid, tags.entry_);
    });
  });
}

Result<ForkRecord::Tags> ForkRecord::tags_of(pid_t pid) const {
  if (!shared_) return Tags();
  Tags tags;
  const FileDescriptor process(open_pidfd(pid));
  const int key = process.get();
  if ((process && bpf::on_entry(BPF_MAP_LOOKUP_ELEM, shared_->entries, &key, &tags.entry_) == 0) ||
      has_gone())
    return tags;
  return failure("cannot read the tags of process {}: {}", pid, std::strerror(errno));
}

bool ForkRecord::has_lost_forks_of(const HolderId& holder) const {
  const auto facts = shared_.and_then(fork_programs::facts_of);
  return !facts || Duration(facts->lost_at_ns / 1000) >= procfs::duration_of(holder.seen);
}

}  // namespace tenure
