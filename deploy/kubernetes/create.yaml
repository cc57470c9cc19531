# Creates the first bank on the volume of its first replica. Delete the job once it is complete, and keep the claim.
# Then run `allback bank first-start` once in that replica's pod: see docs/containers.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-allback-bank0-0}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 64Gi}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: allback-create}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: create
          image: allback:0.1.0
          args:
            - bank
            - create
            - --dir=/var/lib/allback/bank
            - --bank=0
            - --peers=allback-bank0-0.allback-bank0:7400,allback-bank0-1.allback-bank0:7400,allback-bank0-2.allback-bank0:7400
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /var/lib/allback}]
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: data-allback-bank0-0}}
