#include "daemon/holders/close_dates.h"

#include "daemon/holders/tracers.h"

namespace tenure::close_dates {
namespace {

using namespace bpf;
using namespace tracers;

constexpr std::string_view kName = "tenure_closes";

// Linux skips a run that interrupts another. That socket then has no date, as one that is connected
// again must not keep its old one.
//
// if (the new state is FIN_WAIT1 or LAST_ACK) dates[socket] = now;
// else if (it is not CLOSING) delete dates[socket];
Code date_closes(const FileDescriptor& dates) {
  const Code forget = joined({{{BPF_JMP | BPF_JEQ, BPF_REG_3, 0, 1, BPF_TCP_CLOSING},
                               {kCall, 0, 0, 0, BPF_FUNC_sk_storage_delete}},
                              finish()});
  const auto past_forget = static_cast<int16_t>(forget.size());
  return joined(
      {{{kLoad64, BPF_REG_2, BPF_REG_1, 0, 0},
        {kLoad64, BPF_REG_3, BPF_REG_1, 16, 0},
        {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, dates.get()},
        {},
        {BPF_JMP | BPF_JEQ, BPF_REG_3, 0, static_cast<int16_t>(past_forget + 1), BPF_TCP_FIN_WAIT1},
        {BPF_JMP | BPF_JEQ, BPF_REG_3, 0, past_forget, BPF_TCP_LAST_ACK}},
       forget,
       {{kSet, BPF_REG_3, 0, 0, 0},
        {kSet, BPF_REG_4, 0, 0, BPF_SK_STORAGE_GET_F_CREATE},
        {kCall, 0, 0, 0, BPF_FUNC_sk_storage_get},
        {kCopy, BPF_REG_6, BPF_REG_0, 0, 0}},
       if_null(BPF_REG_6, finish()),
       {{kCall, 0, 0, 0, BPF_FUNC_ktime_get_ns}, {kStore64, BPF_REG_6, BPF_REG_0, 0, 0}},
       finish()});
}

// Of daemons that do this at once, all keep the one that was attached first.
FileDescriptor find_or_start() {
  Attached found = find_oldest(kName);
  if (found.links.empty()) {
    const FileDescriptor dates = make_storage(BPF_MAP_TYPE_SK_STORAGE, sizeof(uint64_t));
    if (!dates) return FileDescriptor();
    const FileDescriptor link =
        attach(date_closes(dates), kernel_ids_of({"btf_trace_inet_sock_set_state"})[0], kName);
    found = find_oldest(kName);
  }
  pin(kName, found.links);
  static auto& links = *new std::vector<FileDescriptor>;  // In case the pin has failed.
  links = std::move(found.links);
  return std::move(found.maps[0]);
}

}  // namespace

const FileDescriptor& map() {
  static const auto& kMap = *new FileDescriptor(find_or_start());  // Threads may outlast main().
  return kMap;
}

}  // namespace tenure::close_dates
