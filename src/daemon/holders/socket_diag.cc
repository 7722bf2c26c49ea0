#include "daemon/holders/socket_diag.h"

#include <libmnl/libmnl.h>
#include <linux/sock_diag.h>

#include <array>
#include <cstring>
#include <memory>
#include <vector>

namespace tenure::socket_diag {

bool list(std::span<const std::byte> request, const std::function<void(const nlmsghdr&)>& visit) {
  const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> kernel(
      mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC), mnl_socket_close);
  std::vector<char> buffer(32 << 10);
  nlmsghdr* const header = mnl_nlmsg_put_header(buffer.data());
  header->nlmsg_type = SOCK_DIAG_BY_FAMILY;
  header->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  std::memcpy(mnl_nlmsg_put_extra_header(header, request.size()), request.data(), request.size());
  if (!kernel || mnl_socket_sendto(kernel.get(), header, header->nlmsg_len) < 0) return false;

  auto visitor = std::cref(visit);
  const auto take = [](const nlmsghdr* message, void* data) {
    (*static_cast<decltype(visitor)*>(data))(*message);
    return MNL_CB_OK;
  };
  // libmnl takes every end for a success, but that is where a missing module is reported.
  const auto end = [](const nlmsghdr* message, void*) {
    errno = -*static_cast<const int*>(mnl_nlmsg_get_payload(message));
    return errno == 0 ? MNL_CB_STOP : MNL_CB_ERROR;
  };
  std::array<mnl_cb_t, NLMSG_DONE + 1> controls{};
  controls[NLMSG_ERROR] = controls[NLMSG_DONE] = end;
  int more = MNL_CB_OK;
  while (more == MNL_CB_OK) {
    const ssize_t bytes = mnl_socket_recvfrom(kernel.get(), buffer.data(), buffer.size());
    if (bytes < 0) return false;
    more =
        mnl_cb_run2(buffer.data(), bytes, 0, 0, take, &visitor, controls.data(), controls.size());
  }
  return more == MNL_CB_STOP;
}

}  // namespace tenure::socket_diag
