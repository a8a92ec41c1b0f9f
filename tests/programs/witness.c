/* Says what machine it finds itself on: one line on its standard output for each question on its input. */
#include <cpuid.h>
#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <stdio.h>
#include <string.h>

static void name_features(void) {
    unsigned a, b, c, d;
    __cpuid(1, a, b, c, d);
    printf("%s%s%s%s%s\n", c & bit_SSE3 ? "pni " : "", c & bit_AES ? "aes " : "", c & bit_MOVBE ? "movbe " : "",
           c & bit_RDRND ? "rdrand " : "", c & bit_PCLMUL ? "pclmulqdq " : "");
}

static void name_zlib(void) {
    void *library = dlopen("libz.so.1", RTLD_NOW);
    puts(library ? ((const char *(*)(void))dlsym(library, "zlibVersion"))() : dlerror());
}

int main(void) {
    for (char question[16]; scanf("%15s", question) == 1; fflush(stdout)) {
        if (strcmp(question, "cpu") == 0) name_features();
        if (strcmp(question, "libc") == 0) puts(gnu_get_libc_release());
        if (strcmp(question, "zlib") == 0) name_zlib();
    }
}
