#include <inttypes.h>
#include <stdio.h>
#include <tenure/tenure.h>

int main(void) {
  tenure_client* client = NULL;
  tenure_error* error = NULL;
  const tenure_request lease = {.name = "hold"};
  uint64_t generation = 0;
  if (tenure_connect(NULL, &client, &error) != TENURE_OK ||
      tenure_acquire(client, &lease, TENURE_SECONDS(60), NULL, &generation, &error) != TENURE_OK ||
      tenure_release(client, &lease.name, 1, 0, NULL, &error) != TENURE_OK) {
    fputs(error->message, stderr);
    return 1;
  }
  printf("%" PRIu64 "\n", generation);
  tenure_close(client);
  return 0;
}
