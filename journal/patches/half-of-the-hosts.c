#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* Half of a lab's hosts run the program X_B. X_SIDE picks the half. */
__attribute__((constructor)) static void pick(int argc,char**argv,char**env){
 char*b=getenv("X_B"); if(!b||argc<4||strcmp(argv[2],"node")||!strstr(argv[3],"/host-")||!strcmp(argv[0],b))return;
 unsigned h=0; for(char*p=argv[3];*p;p++)h+=*p;
 if((h&1)==atoi(getenv("X_SIDE"))){argv[0]=b;execve(b,argv,env);}
}
