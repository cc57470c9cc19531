# Workers have volumes because they hand over no tables during an upgrade, when the banks are stopped.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: allback-worker}
spec:
  serviceName: allback-worker
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: allback-worker}}
  template:
    metadata: {labels: {app: allback-worker}}
    spec:
      # This must be longer than ALLBACK_DRAIN_TIMEOUT.
      terminationGracePeriodSeconds: 45
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: allback-worker}}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: allback:0.1.0
          command: [allback-worker, --dir=/var/lib/allback/worker, "--listen=0.0.0.0:7501"]
          env:
            - {name: ALLBACK_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: ALLBACK_DOMAIN, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ALLBACK_CORES, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            - {name: ALLBACK_JOIN, value: "allback-bank0:7400"}
            - {name: ALLBACK_CREDENTIALS, value: /etc/allback}
            - {name: ALLBACK_DRAIN_TIMEOUT, value: 30s}
          ports:
            - {name: tables, containerPort: 7501}
            - {name: loans, containerPort: 7501, protocol: UDP}
          # The pod is ready once this has succeeded. Each try asks every bank for its status, so a whole fleet must not keep asking.
          startupProbe:
            exec: {command: [allback, ready, --no-takeover, --connect-timeout=5s]}
            periodSeconds: 5
            timeoutSeconds: 15
            failureThreshold: 720
          resources: {requests: {cpu: "4", memory: 8Gi}, limits: {memory: 8Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/allback}
            - {name: credential, mountPath: /etc/allback, readOnly: true}
      volumes:
        - {name: credential, secret: {secretName: allback-worker}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: allback-worker}
spec:
  # Those that leave hand their tables to those that stay.
  maxUnavailable: 25%
  selector: {matchLabels: {app: allback-worker}}
